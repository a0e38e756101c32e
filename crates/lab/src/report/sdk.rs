//! The figures of the wallets and merchants that use the real SDK.

use crate::measure::{Spread, Timeline};
use serde::Serialize;
use std::fmt;

/// Their keys in a result.
#[derive(Debug, Serialize)]
pub struct SdkFigures {
    sdk_offered: u64,
    sdk_confirmed: u64,
    sdk_confirm_ms: Spread,
    sdk_worst_10s_p99_ms: Option<f64>,
    sdk_merchant_ms: Spread,
    sdk_merchant_worst_10s_p99_ms: Option<f64>,
    taps: u64,
    tap_ms: Spread,
    merchant_missed: u64,
    followed: u64,
    followed_unseen: u64,
    followed_ms: Spread,
}

impl SdkFigures {
    pub fn new(timeline: &Timeline) -> Self {
        let total = timeline.total();
        Self {
            sdk_offered: total.sdk_confirm.due,
            sdk_confirmed: total.sdk_confirm.finished,
            sdk_confirm_ms: total.sdk_confirm.spread(),
            sdk_worst_10s_p99_ms: timeline.worst_10s_p99_ms(|second| &second.sdk_confirm),
            sdk_merchant_ms: total.sdk_merchant.spread(),
            sdk_merchant_worst_10s_p99_ms: timeline.worst_10s_p99_ms(|second| &second.sdk_merchant),
            taps: total.tap.due,
            tap_ms: total.tap.spread(),
            merchant_missed: total.merchant_missed,
            followed: total.followed.due,
            followed_unseen: (total.followed.due).saturating_sub(total.followed.finished),
            followed_ms: total.followed.spread(),
        }
    }
}

impl fmt::Display for SdkFigures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.followed > 0 {
            writeln!(f, "followed   {}: {}", self.followed, self.followed_ms)?;
        }
        if self.sdk_offered == 0 {
            return Ok(());
        }
        let worst = (self.sdk_worst_10s_p99_ms).map_or("-".to_owned(), |ms| ms.to_string());
        writeln!(
            f,
            "SDK payers {} of {}: {}; worst ten seconds' p99 {worst}",
            self.sdk_confirmed, self.sdk_offered, self.sdk_confirm_ms
        )?;
        writeln!(f, "SDK shops  {}", self.sdk_merchant_ms)?;
        writeln!(f, "taps       {}: {}", self.taps, self.tap_ms)
    }
}
