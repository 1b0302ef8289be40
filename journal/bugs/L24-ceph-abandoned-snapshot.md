# L24: on Ceph a rollback to an abandoned snapshot was served

**How it showed.** An image was restored to Monday, and used. It was then rolled to a snapshot from just before that restore, and was served without a word. Under a running leader syncs went on being acknowledged, and were lost. After a rollback that the leader did notice, nodes waited for ever.

**Cause.** Stamps were compared by their counts, and the abandoned snapshot's was higher. The stamp was raised only four times a second, beside the journal. Nodes looked at it only when they opened the image.

**Fix.** Accepting a rollback draws a *branch*, which goes into both the image's stamp and the record, and an image of another branch is refused. The count stays, since other images' notes speak of it.
The leader raises the stamp, by a write that compares, and notes it in the record after each batch and before acknowledging that. Whoever asks who leads also looks at the stamp, so a node that is waiting for a leader fails and exits.

**Test.** The trial `ceph-rolled-to-abandoned-snapshot`, and `store/ceph.rs`.

**Cost.** On Ceph each batch waits for two more small writes in a row, alongside its receipt. An older build refuses an image whose rollback this one has accepted. Snapshots abandoned under an older build are on the same branch as their image until a rollback is next accepted.
