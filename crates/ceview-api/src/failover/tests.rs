//! Drives the failover with scripted controllers, in virtual time.

use std::cell::RefCell;

use hyper::Method;

use super::*;

const TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug)]
enum Behavior {
    Accept,
    AcceptSlowly,
    Refuse,
    RefuseSlowly,
    RefuseToken,
    RefuseScope,
    RefuseAttempt,
    Down,
    Untrusted,
    DropConnection,
    Paused,
    /// Holds requests, and fails readiness probes.
    Isolated,
}

use Behavior::*;

async fn respond(behavior: Behavior) -> Result<Bytes, Failure> {
    let build_problem = |code| Problem { code, message: "no".into(), help: None };
    let refuse = |code| Failure::Refused(build_problem(code));
    if matches!(behavior, AcceptSlowly | RefuseSlowly) {
        tokio::time::sleep(Duration::from_millis(700)).await;
    }
    match behavior {
        Accept | AcceptSlowly => Ok(Bytes::new()),
        Refuse | RefuseSlowly => Err(refuse(ProblemCode::Conflict)),
        RefuseToken => Err(refuse(ProblemCode::Unauthenticated)),
        RefuseScope => Err(refuse(ProblemCode::Forbidden)),
        RefuseAttempt => Err(Failure::AttemptRefused(build_problem(ProblemCode::Conflict))),
        Down => Err(Failure::Unavailable("connection refused".into())),
        Untrusted => Err(Failure::Untrusted("unknown issuer".into())),
        DropConnection => Err(Failure::InDoubt("connection reset".into())),
        Paused | Isolated => std::future::pending().await,
    }
}

fn build_call(is_write: bool) -> Call {
    Call {
        base_record: None,
        started_at: std::time::SystemTime::now(),
        method: Method::POST,
        path_and_query: String::new(),
        body: Bytes::new(),
        idempotency_key: is_write.then_some(1),
        hold_time: Duration::ZERO,
        body_received_at: Default::default(),
    }
}

/// Returns the outcome, the elapsed milliseconds, and the index and finality of each attempt.
async fn run_call(
    failover: &Failover,
    behaviors: &[Behavior],
    is_write: bool,
) -> (&'static str, u128, Vec<(usize, bool)>) {
    let call = build_call(is_write);
    let (started_at, attempts) = (Instant::now(), RefCell::new(Vec::new()));
    let send = |index, is_final| {
        attempts.borrow_mut().push((index, is_final));
        respond(behaviors[index])
    };
    let probe = async |index: usize| match behaviors[index] {
        Paused => std::future::pending().await,
        behavior => !matches!(behavior, Down | Untrusted | Isolated),
    };
    let addresses = vec!["address"; behaviors.len()];
    let outcome = match failover.run(&addresses, &call, TIMEOUT, send, probe).await {
        Ok(_) => "accepted",
        Err(ClientError::Refused(_)) => "refused",
        Err(ClientError::Unreachable(_)) => "unreachable",
        Err(ClientError::OutcomeUnknown(_) | ClientError::Response(_)) => "unknown",
    };
    (outcome, started_at.elapsed().as_millis(), attempts.into_inner())
}

#[tokio::test(start_paused = true)]
async fn a_write_is_refused_only_when_no_attempt_can_still_take_effect() {
    let test_cases: [(&[Behavior], _, _, &[_]); 18] = [
        (&[Accept, Accept], "accepted", 0, &[(0, false)]),
        (&[Down, Refuse], "refused", 0, &[(0, false), (1, false)]),
        (&[Paused, Accept], "accepted", 180, &[(0, false), (1, true)]),
        (&[Isolated, Accept], "accepted", 180, &[(0, false), (1, true)]),
        (&[Paused, Paused, Accept], "accepted", 180, &[(0, false), (2, true)]),
        (&[Paused, Refuse], "refused", 180, &[(0, false), (1, true)]),
        (&[DropConnection, Refuse], "refused", 0, &[(0, false), (1, true)]),
        (&[DropConnection, RefuseToken], "unknown", 0, &[(0, false), (1, true)]),
        (&[Paused, RefuseToken], "unknown", 3000, &[(0, false), (1, true)]),
        (&[Paused, RefuseScope], "unknown", 3000, &[(0, false), (1, true)]),
        (&[Paused, RefuseAttempt], "unknown", 3000, &[(0, false), (1, true)]),
        (&[DropConnection, RefuseAttempt], "unknown", 0, &[(0, false), (1, true)]),
        (&[AcceptSlowly, RefuseToken], "accepted", 700, &[(0, false), (1, true)]),
        (&[RefuseSlowly, RefuseAttempt], "refused", 700, &[(0, false), (1, true)]),
        (&[AcceptSlowly, Paused], "accepted", 700, &[(0, false), (1, true)]),
        (&[RefuseSlowly, Paused], "refused", 1450, &[(0, false), (1, true), (0, true)]),
        (&[Paused, Paused], "unknown", 3000, &[(0, false), (1, true)]),
        (&[Untrusted, Untrusted], "unreachable", 0, &[(0, false), (1, false)]),
    ];
    for (behaviors, outcome, elapsed_ms, attempts) in test_cases {
        let actual = run_call(&Failover::default(), behaviors, true).await;
        assert_eq!(actual, (outcome, elapsed_ms, attempts.to_vec()), "behaviors={behaviors:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_write_that_may_have_arrived_has_an_unknown_outcome() {
    for (behaviors, is_write, expected) in [
        ([Down, Down], true, "unreachable"),
        ([Down, DropConnection], true, "unknown"),
        ([Paused, DropConnection], false, "unreachable"),
    ] {
        let (outcome, elapsed_ms, attempts) =
            run_call(&Failover::default(), &behaviors, is_write).await;
        assert_eq!((outcome, elapsed_ms), (expected, 3000), "behaviors={behaviors:?}");
        assert!((10..=122).contains(&attempts.len()), "attempt_count={}", attempts.len());
    }
}

#[tokio::test(start_paused = true)]
async fn the_next_call_starts_with_the_controller_that_answered() {
    let failover = Failover::default();
    assert_eq!(run_call(&failover, &[Paused, Down, Accept], false).await.1, 180);
    assert_eq!(
        run_call(&failover, &[Paused, Down, Accept], false).await,
        ("accepted", 0, vec![(2, false)])
    );
}

#[tokio::test(start_paused = true)]
async fn a_download_is_repeated_or_times_out_only_once_it_stalls() {
    let (call, start) = (&build_call(false), Instant::now());
    let send = |index, _| async move {
        if index == 1 {
            return Ok(Bytes::new());
        }
        for _ in 0..=10 {
            *call.body_received_at.lock() = Some(Instant::now());
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        respond(Paused).await
    };
    Failover::default().run(&["one", "two"], call, TIMEOUT, send, async |_| true).await.unwrap();
    assert_eq!(start.elapsed(), Duration::from_secs(10) + BODY_STALL_TIMEOUT);
}

#[tokio::test(start_paused = true)]
async fn a_write_is_not_retried_once_the_cluster_may_have_forgotten_its_outcome() {
    for (first, is_write, expected_indexes) in
        [(DropConnection, true, &[0][..]), (Down, true, &[0, 1]), (DropConnection, false, &[0, 1])]
    {
        let mut call = build_call(is_write);
        call.started_at -= Duration::from_hours(24);
        let indexes = RefCell::new(Vec::new());
        let send = |index, _| {
            indexes.borrow_mut().push(index);
            respond([first, Accept][index])
        };
        let result =
            Failover::default().run(&["a", "b"], &call, TIMEOUT, send, async |_| true).await;
        assert_eq!(indexes.into_inner(), expected_indexes, "first={first:?} is_write={is_write}");
        assert_eq!(matches!(result, Err(ClientError::OutcomeUnknown(_))), expected_indexes == [0]);
    }
}
