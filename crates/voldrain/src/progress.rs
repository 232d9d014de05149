//! The progress of a copy on stderr.

use std::cell::Cell;
use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

use crate::output::{format_size, print_message};

/// Where stderr is no terminal, a line replaces the progress bar this often.
const LINE_INTERVAL: Duration = Duration::from_secs(10);

pub struct Progress {
    subject: &'static str,
    bar: ProgressBar,
    next_line_at: Cell<Instant>,
}

impl Progress {
    pub fn new(subject: &'static str, total_bytes: u64) -> Self {
        let style = ProgressStyle::with_template("[{bar:40}] {bytes}/{total_bytes} {bytes_per_sec} {eta}");
        let bar = ProgressBar::new(total_bytes)
            .with_style(style.expect("the template is valid").progress_chars("=> "))
            .with_finish(ProgressFinish::AndClear);
        Self { subject, bar, next_line_at: Cell::new(Instant::now() + LINE_INTERVAL) }
    }

    pub fn get_position(&self) -> u64 {
        self.bar.position()
    }

    pub fn set_position(&self, finished_bytes: u64) {
        self.bar.set_position(finished_bytes);
        if self.bar.is_hidden() && Instant::now() >= self.next_line_at.get() {
            self.next_line_at.set(Instant::now() + LINE_INTERVAL);
            let [done, total] = [finished_bytes, self.bar.length().unwrap_or_default()].map(format_size);
            print_message(format!("{}: {done} of {total}", self.subject));
        }
    }

    pub fn clear_bar(&self) {
        let position = self.get_position();
        self.bar.finish_and_clear();
        self.bar.set_position(position);
    }
}
