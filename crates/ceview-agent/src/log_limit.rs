//! Limits the log lines that traffic can cause, so that it cannot fill a device's disk.

use std::time::{Duration, Instant};

const WINDOW: Duration = Duration::from_secs(600);
const MAX_LINES_PER_WINDOW: u64 = 20;

/// Logs like `tracing::$level!`, within a limit for each call site. The first line after a
/// suppression has the field `suppressed_count`.
macro_rules! log_limited {
    ($level:ident, $($arguments:tt)+) => {{
        static WINDOW: parking_lot::Mutex<$crate::log_limit::LogWindow> =
            parking_lot::Mutex::new($crate::log_limit::LogWindow::EMPTY);
        let admission = WINDOW.lock().admit_line(std::time::Instant::now());
        if let Some(count) = admission {
            tracing::$level!(suppressed_count = (count > 0).then_some(count), $($arguments)+);
        }
    }};
}
pub(crate) use log_limited;

pub(crate) struct LogWindow {
    started_at: Option<Instant>,
    line_count: u64,
}

impl LogWindow {
    pub const EMPTY: Self = Self { started_at: None, line_count: 0 };

    /// Returns the number of lines suppressed just before this one, or `None` to suppress it too.
    pub fn admit_line(&mut self, now: Instant) -> Option<u64> {
        if self.started_at.is_none_or(|started_at| now - started_at >= WINDOW) {
            let previous = std::mem::replace(self, Self { started_at: Some(now), line_count: 1 });
            return Some(previous.line_count.saturating_sub(MAX_LINES_PER_WINDOW));
        }
        self.line_count += 1;
        (self.line_count <= MAX_LINES_PER_WINDOW).then_some(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn next_window_reports_the_suppressed_lines() {
        let (mut window, start) = (LogWindow::EMPTY, Instant::now());
        let admitted = Vec::from_iter((0..2000).filter_map(|_| window.admit_line(start)));
        assert_eq!(admitted, [0; 20]);
        assert_eq!(window.admit_line(start + WINDOW), Some(1980));
        assert_eq!(window.admit_line(start + WINDOW), Some(0));
    }
}
