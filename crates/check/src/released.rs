//! Looks for released files' data in the bucket, which has the only copy.

use futures::{StreamExt, stream};
use shoal_env::{Bucket, Unread};
use shoal_format::Ino;
use shoal_format::cold::{Chunk, Cold, OBJECT_BYTES};
use shoal_format::inode::Inode;

use crate::pass::Subject;
use crate::report::{Damage, Problems};

/// The requests that one job has under way.
const AT_ONCE: usize = 4;
const BATCH: usize = 16 * AT_ONCE;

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
        let look = |(ino, chunk)| async move {
            let bucket = subject.limits.bucket.as_deref().filter(|_| subject.unread_bucket.get().is_none());
            match bucket {
                Some(bucket) => (ino, is_deleted(subject, bucket, chunk).await, chunk),
                None => (ino, Err(Unread::NoBucket("no S3 bucket is named".into())), chunk),
            }
        };
        let mut outcomes = stream::iter(std::mem::take(&mut self.waiting)).map(look).buffered(AT_ONCE);
        while let Some((ino, outcome, chunk)) = outcomes.next().await {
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

/// Verifies a chunk, or only reads its last byte. Says whether that took its object's deleted version.
async fn is_deleted(subject: &Subject, bucket: &dyn Bucket, chunk: Chunk) -> Result<bool, Unread> {
    let Subject { volume, limits, .. } = subject;
    let (name, mut bytes) = chunk.place(volume.id());
    if !limits.reads_data {
        bytes.start = bytes.end - 1;
    }
    volume.keep_to_rate((bytes.end - bytes.start) as usize).await;
    let (stored, is_deleted) = bucket.get_any_version(name, bytes).await?;
    if limits.reads_data {
        chunk.verify(volume.id(), &stored).map_err(Unread::Refused)?;
    }
    Ok(is_deleted)
}
