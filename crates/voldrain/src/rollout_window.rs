//! Parses `--until`.

use std::time::Duration;

use chrono::{DateTime, Days, Local, NaiveTime, TimeZone};

/// A time of day that is further away has probably just passed, as when a scheduled job starts late.
const MAX_TIME_OF_DAY_DISTANCE: Duration = Duration::from_secs(20 * 3600);

/// Returns the time from now until `text`.
pub fn parse_window_end(text: &str) -> Result<Duration, String> {
    measure_window(text, Local::now())
}

fn measure_window<Zone: TimeZone>(text: &str, now: DateTime<Zone>) -> Result<Duration, String> {
    if let Ok(end) = DateTime::parse_from_rfc3339(text) {
        return end.signed_duration_since(&now).to_std().map_err(|_| "that time has passed".to_owned());
    }
    let time =
        NaiveTime::parse_from_str(text, "%H:%M").or_else(|_| NaiveTime::parse_from_str(text, "%H:%M:%S"));
    let time =
        time.map_err(|_| "expected a local time such as 05:30, or a time such as 2027-01-09T05:30:00Z")?;
    // Where a change of daylight saving time repeats the time, the shorter window is the safe one.
    let ends = [0, 1].map(|day_count| {
        now.timezone().from_local_datetime(&(now.date_naive() + Days::new(day_count)).and_time(time))
    });
    let window = ends.into_iter().find_map(|end| end.earliest()?.signed_duration_since(&now).to_std().ok());
    (window.filter(|window| *window <= MAX_TIME_OF_DAY_DISTANCE)).ok_or_else(|| {
        "that local time is not within the next 20 hours; give a date, as in 2027-01-09T05:30:00Z".to_owned()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn window_ends_at_the_next_occurrence_unless_that_has_just_passed() {
        let now = DateTime::parse_from_rfc3339("2027-01-08T23:00:00+01:00").unwrap();
        let measure_minutes = |text| measure_window(text, now).ok().map(|window| window.as_secs() / 60);
        for (text, expected) in [
            ("23:30", Some(30)),
            ("05:30", Some(390)),
            ("2027-01-11T22:00:00Z", Some(3 * 24 * 60)),
            ("22:50", None),
            ("2027-01-08T21:59:00Z", None),
            ("25:00", None),
            ("tomorrow", None),
        ] {
            assert_eq!(measure_minutes(text), expected, "{text}");
        }
    }
}
