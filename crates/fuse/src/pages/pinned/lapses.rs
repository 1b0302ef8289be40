//! When the warden may be invalidating pages. It tells nobody, and a test lets go of its pages.

use std::time::Duration;

use parking_lot::Mutex;
use shoal_env::Instant;
use shoal_node::Node;

/// A drop of the warden's that was waiting for us goes on when we are back. No test begins for so long.
const AFTERMATH: Duration = Duration::from_secs(1);
/// For so long it may be why a page has gone.
const LONGEST_AFTERMATH: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Lapses(Mutex<Known>);

#[derive(Default, Clone, Copy)]
struct Known {
    /// When the warden was due to begin, at our last look.
    closes: Option<Instant>,
    /// Our last look that came after such a time.
    lapsed: Option<Instant>,
}

impl Lapses {
    /// Gives the time until the next look, which must come before the lease closes.
    pub fn look(&self, node: &Node) -> Duration {
        let ((end, lease), now, known) = (node.lease(), node.env().now(), &mut *self.0.lock());
        let closes = Instant::default() + (end - Instant::default()).saturating_sub(lease / 4);
        // The warden may hear too late of a renewal at the last moment.
        if known.closes.replace(closes).is_some_and(|before| before <= now + lease / 16) {
            known.lapsed = Some(now);
        }
        lease / 8
    }

    fn is_within(&self, node: &Node, aftermath: Duration, margin: Duration) -> bool {
        self.look(node);
        let (Known { closes, lapsed }, now) = (*self.0.lock(), node.env().now());
        lapsed.is_some_and(|lapsed| now < lapsed + aftermath) || closes.is_none_or(|it| it <= now + margin)
    }

    /// A test must be over before the warden is due, on a crowded machine too.
    pub fn allow_test(&self, node: &Node) -> bool {
        !self.is_within(node, AFTERMATH, node.lease().1 / 4)
    }

    pub fn may_have_swept(&self, node: &Node) -> bool {
        self.is_within(node, LONGEST_AFTERMATH, Duration::ZERO)
    }
}
