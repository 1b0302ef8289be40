//! What the leader and a mount's warden say to each other, after a [hello](crate::wire::Purpose::Warden) that gets no greeting.
//! Either of them may have made the connection.

use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Ino;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum ToWarden {
    /// The leader now waits for this warden.
    Welcome,
    /// It is only for the machine's kernel to acknowledge.
    Probe,
    /// The node's lease is over. Answered by [`FromWarden::Cleared`] with the same number, which is never 0.
    Ask(u64),
    /// The warden is to keep a connection with each of these servers, in case it takes over. Since protocol 17.
    Standbys(Vec<String>),
    /// Answers [`FromWarden::Sweeping`]. For this `length` from then, no leader takes the kernel to be empty unless the warden says so.
    Respite { asked: Duration, length: Duration },
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum FromWarden {
    /// Where a later leader finds it. This comes first.
    Listens(Option<SocketAddr>),
    /// Since that question arrived, the kernel has been seen to have no page, ACL or end of a file that could go stale.
    /// Or the node has asked for a lease and got it: from the asker, whose question is then out of date, or from another leader.
    Cleared(u64),
    /// The end of this connection will mean that the kernel has nothing left, and not that the warden was killed.
    Leaving,
    /// Every thread of the node has ended, and the kernel has nothing left. So nothing goes by its lease any more.
    NodeDied,
    /// The files that are running as programs on the silent node's mount. It comes before `Cleared`, since protocol 17.
    Running(Vec<Ino>),
    /// It is still dropping pages at this time on its own clock, and wants longer. Since protocol 17.
    Sweeping(Duration),
}
