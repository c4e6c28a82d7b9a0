//! What a worker does as its memory runs out.
//!
//! Dying would hand its partitions to the others, who would then die too. So it first has every
//! worker refuse new calls, and stops fetching large values that nobody has asked for. If memory
//! still grows, as it does when a view gives it more than it can hold, it gives up its loads. The
//! view cannot start then, and the worker says that it is [cramped](crate::Activity::Cramped) until
//! more workers join, or a later attempt fits.

use std::time::Duration;

use super::holdings::Holdings;
use super::preload::Preloads;
use super::{Context, Phase, Wake};

/// How near the process is to its memory limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Pressure {
    #[default]
    Low,
    Short,
    Full,
}

#[derive(Default)]
pub(super) struct Room {
    /// Giving up a load frees memory, which is no reason to think that the load would now fit.
    loads_paused_until: Option<Duration>,
}

impl Room {
    pub(super) fn allows_preloads(&self) -> bool {
        self.loads_paused_until.is_none()
    }

    pub(super) fn advance(
        &mut self,
        cx: &mut Context,
        phase: &Phase,
        holdings: &mut Holdings,
        preloads: &mut Preloads,
    ) -> Wake {
        let now = cx.now.elapsed;
        if cx.pressure > Pressure::Low {
            cx.trails.make_room();
        }
        if cx.pressure == Pressure::Full {
            preloads.abandon(cx);
            if holdings.cancel_loads(cx) {
                tracing::warn!(
                    partitions = holdings.lacking(),
                    "no room for this view's partitions, so nothing can commit; \
                     add workers, or give them more memory"
                );
            }
            self.loads_paused_until = Some(now + cx.settings.load_pause);
        } else if self.loads_paused_until.take_if(|until| *until <= now).is_some()
            && matches!(phase, Phase::Loading(_))
        {
            holdings.ask_for_lacking(cx);
        }
        self.loads_paused_until
    }
}
