//! A connection that a warden has made. It lasts for as long as the warden keeps it, whether we lead or stand by.
//!
//! A warden that is stopped can't make another, and a firewall may keep us from its port. If we take over then, this
//! connection alone tells us that its machine is still up.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::select;
use shoal_env::{Delivery, Env, FrameReader, Outbox};
use shoal_format::Incarnation;
use shoal_format::warden::{FromWarden, ToWarden};

use super::Members;
use crate::duty::Duty;
use crate::locks::LANE;

/// These keep a firewall from forgetting an idle connection, and end one whose machine has gone.
const BETWEEN_PROBES: Duration = Duration::from_secs(60);

pub struct WardenLine {
    pub who: Incarnation,
    pub reader: FrameReader,
    pub outbox: Outbox,
    pub delivery: Delivery,
}

impl WardenLine {
    /// `greeted_by` is the leader that had its hello, with something to hold until that one's time is over.
    pub fn keep(
        self,
        env: &Env,
        leading: Arc<Duty<Members>>,
        greeted_by: Option<(Arc<Members>, impl Send + 'static)>,
        writing: impl Future + Send + 'static,
    ) {
        let keeping = self.run(env.clone(), leading, greeted_by);
        env.detach(LANE, async move { _ = select(pin!(keeping), pin!(writing)).await });
    }

    async fn run(
        mut self,
        env: Env,
        leading: Arc<Duty<Members>>,
        greeted_by: Option<(Arc<Members>, impl Send)>,
    ) -> io::Result<()> {
        let mut outlasts = match greeted_by {
            Some((members, _held)) => self.outlasts(&leading, &members, false).await,
            None => {
                env.timeout(BETWEEN_PROBES, self.reader.read::<FromWarden>()).await?.map(|_listens| true)?
            }
        };
        while outlasts {
            tokio::select! {
                biased;
                members = leading.begun(|_| true) => {
                    outlasts = !members.hears_warden_of(self.who) && self.outlasts(&leading, &members, true).await
                }
                // A warden that runs makes another.
                () = self.reader.stirs() => break,
                () = env.sleep(BETWEEN_PROBES) => self.outbox.send(&ToWarden::Probe),
            }
        }
        Ok(())
    }

    /// Serves it for one leader's time. False if it ends first.
    async fn outlasts(
        &mut self,
        leading: &Duty<Members>,
        members: &Arc<Members>,
        is_inherited: bool,
    ) -> bool {
        let mut has_ended = false;
        let hearing = async {
            let _ = members.hear_warden(self, is_inherited).await;
            has_ended = true;
        };
        leading.during(members, hearing).await;
        !has_ended
    }
}
