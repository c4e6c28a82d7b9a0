//! A time, as people type it.

use anyhow::{Context, bail, ensure};
use jiff::civil::{DateTime, Time};
use jiff::tz::TimeZone;
use jiff::{Span, Timestamp, ZonedDateTime};

const FORMS: &str = "write a time such as `2027-01-08T14:03:00Z`, `2027-01-08 14:03 Europe/Paris`, \
    `14:03:20`, `yesterday 2:03pm` or `10 minutes ago`";

/// It keeps the text too, since that may mean another time in the next run.
pub(super) fn parse(text: &str) -> Result<(Timestamp, String), String> {
    Ok((parse_at(text, &ZonedDateTime::now()).map_err(|error| error.to_string())?, text.into()))
}

fn parse_at(text: &str, now: &ZonedDateTime) -> anyhow::Result<Timestamp> {
    let text = text.trim();
    let time = if text.eq_ignore_ascii_case("now") {
        now.timestamp()
    } else if let Ok(seconds) = text.trim_start_matches('@').parse::<f64>() {
        ensure!((1e9..1e10).contains(&seconds), "a number must be seconds since 1970; or {FORMS}");
        Timestamp::from_microsecond((seconds * 1e6) as i64)?
    } else if let Ok(span) = text.to_lowercase().parse::<Span>()
        && span.is_negative()
    {
        now.checked_add(span)?.timestamp()
    } else if let Ok(time) = text.replace(" +", "+").replace(" -", "-").parse() {
        time
    } else if let Ok(time) = jiff::fmt::rfc2822::parse(text) {
        time.timestamp()
    } else {
        on_a_clock(text, now)?
    };
    ensure!(time <= now.timestamp(), "{time} is in the future; it is now {:.0}", now.timestamp());
    Ok(time)
}

/// A time of day, perhaps with a day before it and a zone after it.
fn on_a_clock(text: &str, now: &ZonedDateTime) -> anyhow::Result<Timestamp> {
    let zoned = text.rsplit_once(' ').and_then(|(rest, it)| Some((rest, TimeZone::get(it).ok()?)));
    // The zone `CET` has summer time and the zone `EST` has none. People mean either by both.
    let name = zoned.as_ref().and_then(|(_, zone)| zone.iana_name());
    ensure!(
        name.is_none_or(|it| it.contains('/') || ["UTC", "GMT"].contains(&it)),
        "that zone may or may not mean summer time; give a place such as `Europe/Paris`, or an offset"
    );
    let (text, zone) = zoned.unwrap_or((text, now.time_zone().clone()));
    let (text, today) = (text.to_lowercase(), now.with_time_zone(zone.clone()).date());
    ensure!(text.contains(':'), "it has no time of day; {FORMS}");
    let (day, clock) = match text.split_once(' ') {
        Some(("today", clock)) => (today, clock),
        Some(("yesterday", clock)) => (today.yesterday()?, clock),
        _ => (text.split_once([' ', 't']))
            .and_then(|(day, clock)| Some((day.parse().ok()?, clock)))
            .unwrap_or((today, &text)),
    };
    let clock = clock.replace(' ', "");
    let formats = ["%H:%M", "%H:%M:%S%.f", "%I:%M%P", "%I:%M:%S%P"];
    let clock = formats.iter().find_map(|it| Time::strptime(it, &clock).ok()).context(FORMS)?;
    match zone.to_ambiguous_timestamp(DateTime::from_parts(day, clock)).unambiguous() {
        Ok(time) => Ok(time),
        Err(_) => bail!("the clocks were changed at that time; give it in UTC, or with an offset"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn in_paris(text: &str) -> anyhow::Result<String> {
        let zone = TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3")?;
        let now = "2027-01-08T15:00:00Z".parse::<Timestamp>()?.to_zoned_datetime(zone);
        Ok(parse_at(text, &now)?.to_string())
    }

    #[test]
    fn each_form_gives_the_same_moment() {
        for text in [
            "2027-01-08T13:30:00Z",
            "2027-01-08 13:30:00.000+00:00",
            "2027-01-08 08:30:00 -0500",
            "2027-01-08 13:30 UTC",
            "2027-01-08T14:30",
            "2027-01-08 14:30:00",
            "Fri, 08 Jan 2027 13:30:00 GMT",
            " 14:30 ",
            "13:30:00 utc",
            "today 2:30 PM",
            "90 minutes ago",
            "1h30m ago",
            "-90m",
            "1799415000",
            "@1799415000.0",
        ] {
            assert_eq!(in_paris(text).expect(text), "2027-01-08T13:30:00Z", "{text}");
        }
        assert_eq!(in_paris("Yesterday 23:59:01").unwrap(), "2027-01-07T22:59:01Z");
    }

    #[test]
    fn a_time_that_could_mean_two_things_is_refused() {
        for (text, reason) in [
            ("2027-01-07", "no time of day"),
            ("10m", "no time of day"),
            ("1430", "seconds since 1970"),
            ("01/02/2027 14:30", "write a time"),
            ("14:30 Mars/Olympus", "write a time"),
            ("14:30+05:00", "write a time"),
            ("2026-10-25 02:30", "clocks were changed"),
            ("2026-07-01 12:00 EST", "Europe/Paris"),
            ("16:01", "in the future"),
        ] {
            assert!(in_paris(text).expect_err(text).to_string().contains(reason), "{text}");
        }
    }
}
