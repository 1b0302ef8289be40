//! Looks for released files' data in the bucket, which has the only copy.

use std::ops::Range;

use futures::{StreamExt, stream};
use shoal_env::{Bucket, Unread};
use shoal_format::Ino;
use shoal_format::cold::{CHUNK_BYTES, Chunk, Cold, Neighbours, OBJECT_BYTES};
use shoal_format::inode::Inode;

use crate::pass::Subject;
use crate::report::{Damage, Problems};

/// The requests that one job has under way.
const AT_ONCE: usize = 4;
/// So many chunks are gathered, to find those that share objects. An object holds about as many of the smallest files.
const BATCH: usize = 8192;
/// The most that one request reads.
const READ_BYTES: u64 = 2 * CHUNK_BYTES;

#[derive(Default)]
pub struct Released {
    waiting: Vec<(Ino, Chunk)>,
    /// The last that was reported. An object's other chunks mostly have the same.
    last_problem: String,
}

impl Released {
    pub async fn add(&mut self, subject: &Subject, ino: Ino, inode: &Inode, problems: &mut Problems) {
        let Some((replica, offline)) = inode.cold().and_then(Cold::offline) else { return };
        for chunk in replica.chunks(offline.clone()) {
            let ends_object = chunk.bytes().end % OBJECT_BYTES == 0 || chunk.bytes().end >= offline.end;
            self.waiting.extend((subject.limits.reads_data || ends_object).then_some((ino, chunk)));
            if self.waiting.len() == BATCH {
                self.settle(subject, problems).await;
            }
        }
    }

    pub async fn settle(&mut self, subject: &Subject, problems: &mut Problems) {
        let look = |group: Neighbours| async move {
            let bucket = subject.limits.bucket.as_deref().filter(|_| subject.unread_bucket.get().is_none());
            let outcomes = match bucket {
                Some(bucket) => are_deleted(subject, bucket, &group).await,
                None => vec![Err(Unread::NoBucket("no S3 bucket is named".into())); group.chunks.len()],
            };
            stream::iter(group.chunks.into_iter().zip(outcomes))
        };
        let most = if subject.limits.reads_data { READ_BYTES } else { u64::MAX };
        let groups = Neighbours::group(subject.volume.id(), std::mem::take(&mut self.waiting), most);
        let mut outcomes = stream::iter(groups).map(look).buffered(AT_ONCE).flatten();
        while let Some(((ino, chunk), outcome)) = outcomes.next().await {
            let (kind, why) = match outcome {
                Ok(false) => continue,
                _ if subject.limits.is_bucket_guessed => {
                    let why = "the mount names no bucket, and the one beside its configuration doesn't give their data; name the right one with --s3";
                    subject.unread_bucket.get_or_init(|| why.into());
                    continue;
                }
                Ok(true) => {
                    let (name, _) = chunk.place(subject.volume.id());
                    (
                        Damage::BadCopy,
                        format!("the object {name} is left only as a deleted version; stage the file"),
                    )
                }
                Err(Unread::NoBucket(why) | Unread::Denied(why)) => {
                    subject.unread_bucket.get_or_init(|| why);
                    continue;
                }
                Err(unread) => (Damage::Checksum, unread.into()),
            };
            let problem = format!("inode {ino} is released, and {why}");
            if problem != self.last_problem {
                let known = problems.count();
                problems.add(kind, format_args!("{problem}"));
                problems.affect_if_more_than(known, ino);
                self.last_problem = problem;
            }
        }
    }
}

/// Verifies each chunk, or only sees that the object is long enough for it. Says for each whether that took a deleted version.
async fn are_deleted(
    subject: &Subject,
    bucket: &dyn Bucket,
    group: &Neighbours,
) -> Vec<Result<bool, Unread>> {
    let Subject { volume, limits, .. } = subject;
    let read = |bytes: Range<u64>| async move {
        volume.keep_to_rate((bytes.end - bytes.start) as usize).await;
        bucket.get_any_version(group.object.clone(), bytes).await
    };
    let mut outcomes = Vec::new();
    if limits.reads_data {
        let stored = read(group.bytes.clone()).await;
        for (_, chunk) in &group.chunks {
            outcomes.push(stored.clone().and_then(|(stored, is_deleted)| {
                group.verify(volume.id(), *chunk, &stored).map(|_| is_deleted).map_err(Unread::Refused)
            }));
        }
        return outcomes;
    }
    // What holds for a chunk's last byte holds for the chunks before it, unless the object has been cut short.
    for (_, chunk) in group.chunks.iter().rev() {
        let end = chunk.place(volume.id()).1.end;
        let outcome = match outcomes.last().cloned() {
            None | Some(Err(Unread::Refused(_))) => {
                read(end - 1..end).await.map(|(_, is_deleted)| is_deleted)
            }
            Some(same) => same,
        };
        outcomes.push(outcome);
    }
    outcomes.reverse();
    outcomes
}
