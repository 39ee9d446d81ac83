//! Waits out the file lock of a process that is exiting.

use std::time::{Duration, Instant};

const LOCK_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(10);

/// Repeats `open` for up to 2 s while its error `is_locked`. A killed process holds its locks until
/// its last thread has ended, which can be after its replacement has started.
pub fn retry_while_locked<T, E>(
    mut open: impl FnMut() -> Result<T, E>,
    is_locked: impl Fn(&E) -> bool,
) -> Result<T, E> {
    let deadline = Instant::now() + LOCK_TIMEOUT;
    loop {
        match open() {
            Err(error) if is_locked(&error) && Instant::now() < deadline => {
                std::thread::sleep(RETRY_INTERVAL);
            }
            result => return result,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retries_only_while_locked() {
        for last_result in [Ok(()), Err("corrupt")] {
            let mut results = [Err("locked"), Err("locked"), last_result].into_iter();
            let result = retry_while_locked(|| results.next().unwrap(), |error| *error == "locked");
            assert_eq!(result, last_result);
        }
    }
}
