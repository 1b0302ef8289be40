//! A disk that changes another's I/O, and leaves its safeguards as they are.

use std::time::Duration;

use async_trait::async_trait;
use shoal_format::machine_keys::KeyId;
use shoal_format::note::Note;
use shoal_format::superblock::Label;
use shoal_format::witness::{Claim, Fork, Report, RollCall};
use shoal_format::{Incarnation, Term};

use crate::{Disk, Fencing, Lead, Lineage, Progress, Result, Told, Written};

/// Implement this and [`Io`](crate::Io) to get a [`Disk`] whose [`Fencing`] and [`Lineage`] are those of the inner one.
pub trait Wrapper: Send + Sync {
    fn inner(&self) -> &dyn Disk;
}

macro_rules! forward {
    ($part:ident
        { $(fn $plain:ident(&self $(, $a:ident: $a_type:ty)*) $(-> $gives:ty)?;)* }
        { $(async fn $slow:ident(&self $(, $b:ident: $b_type:ty)*) -> $yields:ty;)* }
    ) => {
        #[async_trait]
        impl<T: Wrapper> $part for T {
            $(fn $plain(&self $(, $a: $a_type)*) $(-> $gives)? { self.inner().$plain($($a),*) })*
            $(async fn $slow(&self $(, $b: $b_type)*) -> $yields { self.inner().$slow($($b),*).await })*
        }
    };
}

forward! { Fencing
    {
        fn key(&self) -> Option<KeyId>;
    } {
        async fn revoke(&self, keys: &[KeyId]) -> Result<Vec<KeyId>>;
        async fn refer_to(&self, first: &str) -> Result<()>;
        async fn lead(&self) -> Result<Lead>;
        async fn lead_after(&self, term: Term, patience: Duration) -> Result<Lead>;
        async fn take_lead(&self, term: Term, address: &str, seen: Option<&Lead>) -> Result<bool>;
        async fn confirm_lead(&self) -> Result<()>;
        async fn knock(&self) -> Result<()>;
        async fn take_knocks(&self) -> Result<bool>;
        async fn resign(&self) -> Result<()>;
        async fn admit(&self, nodes: &[Incarnation]) -> Result<()>;
        async fn fence(&self, nodes: &[Incarnation]) -> Result<()>;
    }
}

forward! { Lineage
    {
        fn progress(&self) -> Progress;
        fn history(&self) -> u64;
        fn copy(&self) -> Option<Fork>;
        fn written(&self) -> Option<Written>;
        fn hear(&self, written: Written);
    } {
        async fn count_flushes(&self) -> Result<()>;
        async fn anchor(&self) -> Result<()>;
        async fn has_reached(&self, progress: Progress) -> Result<bool>;
        async fn enlist(&self, label: &Label, copy: Option<&Fork>) -> Result<()>;
        async fn mark_end(&self, label: &Label) -> Result<()>;
        async fn may_be_cut_short(&self) -> Result<bool>;
        async fn attend(&self, report: Option<Report>) -> Result<Option<RollCall>>;
        async fn why_closed(&self, label: &Label) -> Result<Option<String>>;
        async fn take_turn_to_claim(&self) -> Result<bool>;
        async fn check_claim(&self, label: &Label, claim: &Claim) -> Result<()>;
        async fn claim(&self, label: &Label, claim: &Claim) -> Result<()>;
        async fn note_of_claim(&self, new: Option<Note>) -> Result<Option<Note>>;
        async fn close(&self) -> Result<()>;
        async fn tell(&self, written: Written) -> Result<()>;
        async fn told(&self) -> Result<Option<Told>>;
        async fn take_journal(&self, written: Written) -> Result<bool>;
    }
}
