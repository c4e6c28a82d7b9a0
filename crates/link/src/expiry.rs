//! Warns before a certificate expires.

use std::path::{Path, PathBuf};

use x509_parser::time::ASN1Time;

use crate::credentials::certificates;
use crate::tuning::TUNING;

/// Checks these files of certificates now, and again and again for as long as they are in use.
pub(crate) fn watch(
    files: Vec<PathBuf>,
    are_in_use: impl Fn() -> bool + Send + 'static,
) -> std::io::Result<()> {
    let check = move || {
        for file in &files {
            if let Some(end) = near_end(file, ASN1Time::now().timestamp()) {
                tracing::warn!(
                    "a certificate in {} expires on {end}, and no new connection succeeds after that; renew it",
                    file.display()
                );
            }
        }
    };
    check();
    let remind = move || {
        loop {
            std::thread::sleep(TUNING.expiry_reminder);
            if !are_in_use() {
                return;
            }
            check();
        }
    };
    std::thread::Builder::new().name("expiry".into()).spawn(remind).map(drop)
}

/// When the first of a file's certificates expires, if that is soon. `now` is in seconds since 1970.
fn near_end(file: &Path, now: i64) -> Option<ASN1Time> {
    let ends = certificates(file).ok()?.into_iter().filter_map(|certificate| {
        let (_, parsed) = x509_parser::parse_x509_certificate(&certificate).ok()?;
        let (start, end) = (parsed.validity().not_before, parsed.validity().not_after);
        let life = end.timestamp() - start.timestamp();
        let notice = (TUNING.expiry_notice.as_secs() as i64).min(life / 4);
        (end.timestamp() - now < notice).then_some(end)
    });
    ends.min()
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, SystemTime};

    use super::*;

    #[test]
    fn the_warning_comes_a_month_ahead_or_in_the_last_quarter_of_a_short_life() {
        for (days, first_warning) in [(825, 796), (8, 7)] {
            let mut certificate = rcgen::CertificateParams::default();
            certificate.not_before = SystemTime::UNIX_EPOCH.into();
            certificate.not_after = certificate.not_before + Duration::from_secs(days * 86_400);
            let signed = certificate.self_signed(&rcgen::KeyPair::generate().unwrap()).unwrap();
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&file, signed.pem()).unwrap();
            let warns = |day: &i64| near_end(file.path(), day * 86_400).is_some();
            assert!((0..1000).filter(warns).eq(first_warning..1000));
        }
    }
}
