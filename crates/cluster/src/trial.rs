//! Variants that take turns inside one run. Each is on in a random half of all seconds.
#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

use std::sync::LazyLock;
use std::time::SystemTime;

fn letters(name: &str) -> String {
    std::env::var(name).unwrap_or_default()
}

static TRIED: LazyLock<String> = LazyLock::new(|| letters("TRIAL"));
static ON: LazyLock<String> = LazyLock::new(|| letters("TRIAL_ON"));

pub fn is_on(variant: char) -> bool {
    let second = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    let mut mix = second.wrapping_mul(0x9E37_79B9_7F4A_7C15);
    mix = (mix ^ (mix >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    mix = (mix ^ (mix >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
    ON.contains(variant) || (TRIED.contains(variant) && (mix >> (variant as u8 - b'A' + 32)) & 1 == 1)
}

/// Whether this process is a worker but no hub.
pub static IS_CREW: LazyLock<bool> = LazyLock::new(|| !letters("TRIAL_CREW").is_empty());
