//! Sends one HTTPS request to one controller, over a pool of kept-alive connections.

use std::collections::HashMap;
use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ceview_proto::tls;
use http_body_util::{BodyExt, Full};
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, HeaderValue};
use hyper::http::uri::Authority;
use hyper::{Method, Request};
use hyper_rustls::{FixedServerNameResolver, HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::read_parameters::{OPENAPI_PATH, ReadParameters};
use crate::{
    ATTEMPT_REFUSAL_HEADER, COMMITTED_REFUSAL_HEADER, Config, ConfigError, FINAL_ATTEMPT_HEADER,
    IDEMPOTENCY_KEY_HEADER, MEMBERSHIP_HEADER, Problem, ProblemCode, RELEASE_HEADER,
};

/// Shorter than the controller's own, so that the client closes an idle connection first.
const IDLE_TIMEOUT: Duration = Duration::from_secs(50);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Debug)]
pub(crate) struct Call {
    pub method: Method,
    pub path_and_query: String,
    pub body: Bytes,
    /// Set for the calls that can change something.
    pub idempotency_key: Option<u128>,
    /// The wall clock's time at the start of the call. Unlike [`Instant`], it includes suspended time.
    pub started_at: std::time::SystemTime,
    pub base_record: Option<crate::BaseRecord>,
    /// How much longer than usual the response may take, because of a long poll or an upload.
    pub hold_time: Duration,
    /// When an attempt last received a part of a successful response.
    pub body_received_at: Arc<Mutex<Option<Instant>>>,
}

#[derive(Debug)]
pub(crate) enum Failure {
    Refused(Problem),
    /// This attempt changed nothing, but the controller cannot stop an earlier one.
    AttemptRefused(Problem),
    /// The controller did not act on the request.
    Unavailable(String),
    /// The controller's certificate does not verify, which no retry can change.
    Untrusted(String),
    /// The controller may have acted on the request, or may yet.
    InDoubt(String),
}

/// Receives each new [`Config::membership`].
pub(crate) struct MembershipCallback(pub Box<dyn Fn(&str) + Send + Sync>);

impl std::fmt::Debug for MembershipCallback {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("MembershipCallback")
    }
}

#[derive(Debug)]
pub(crate) struct Transport {
    pub addresses: Vec<Authority>,
    authorization: HeaderValue,
    /// Starts as that of the configuration, and follows the responses.
    membership: Mutex<Option<HeaderValue>>,
    pub membership_callback: Mutex<Option<MembershipCallback>>,
    /// Those of each controller that runs another release, by its index.
    read_parameters: Mutex<HashMap<usize, Arc<ReadParameters>>>,
    pool: Client<HttpsConnector<HttpConnector>, Full<Bytes>>,
}

impl Transport {
    pub fn new(config: &Config) -> Result<Self, ConfigError> {
        if config.controllers.is_empty() {
            return Err(ConfigError::Invalid("`controllers` lists no address".into()));
        }
        if config.token.trim().is_empty() {
            return Err(ConfigError::Invalid("`token` is empty".into()));
        }
        let addresses = config.controllers.iter().map(|text| parse_address(text));
        let mut authorization = HeaderValue::try_from(format!("Bearer {}", config.token.trim()))
            .map_err(|_| ConfigError::Invalid("`token` contains a control character".into()))?;
        authorization.set_sensitive(true);
        let membership = config.membership.as_deref().map(HeaderValue::try_from).transpose();
        let membership = membership.map_err(|_| {
            ConfigError::Invalid("`membership` contains a control character".into())
        })?;

        let mut tcp = HttpConnector::new();
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        tcp.set_connect_timeout(Some(CONNECT_TIMEOUT));
        let mut tls_config = tls::build_client_config(&config.parse_trust_anchors()?, "http/1.1")
            .map_err(|error| ConfigError::Invalid(error.to_string()))?;
        // The connector's builder requires an empty list.
        tls_config.alpn_protocols.clear();
        let connector = HttpsConnectorBuilder::new()
            .with_tls_config(tls_config)
            .https_only()
            .with_server_name_resolver(FixedServerNameResolver::new(tls::get_controller_name()))
            .enable_http1()
            .wrap_connector(tcp);
        let pool = Client::builder(TokioExecutor::new())
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(IDLE_TIMEOUT)
            .build(connector);
        Ok(Self {
            addresses: addresses.collect::<Result<_, _>>()?,
            authorization,
            membership: membership.into(),
            membership_callback: Mutex::default(),
            read_parameters: Mutex::default(),
            pool,
        })
    }

    /// Returns whether controller `index` follows a working leader.
    pub async fn probe_readiness(&self, index: usize) -> bool {
        let Ok(uri) = format!("https://{}/readyz", self.addresses[index]).parse() else {
            return false;
        };
        let Ok(response) = self.pool.get(uri).await else { return false };
        // Only a connection whose response has been read returns to the pool.
        let is_ready = response.status().is_success();
        response.into_body().collect().await.is_ok() && is_ready
    }

    /// Returns the body of a successful response from controller `index`.
    pub async fn send(&self, index: usize, call: &Call, is_final: bool) -> Result<Bytes, Failure> {
        let (body, has_same_release) = self.send_request(index, call, is_final).await?;
        if call.method == Method::GET && !has_same_release {
            self.check_parameters(index, call).await?;
        }
        Ok(body)
    }

    /// Refuses the answer to a read if controller `index` has ignored one of its query parameters.
    async fn check_parameters(&self, index: usize, call: &Call) -> Result<(), Failure> {
        if ReadParameters::default().find_unknown(&call.path_and_query).is_none() {
            return Ok(());
        }
        let cached = self.read_parameters.lock().get(&index).cloned();
        if cached.is_some_and(|it| it.find_unknown(&call.path_and_query).is_none()) {
            return Ok(());
        }
        let document_call = Call { path_and_query: OPENAPI_PATH.into(), ..call.clone() };
        let (document, _) = self.send_request(index, &document_call, false).await?;
        let parameters = serde_json::from_slice::<ReadParameters>(&document)
            .map_err(|error| Failure::Unavailable(format!("invalid {OPENAPI_PATH}: {error}")))?;
        let unknown = parameters.find_unknown(&call.path_and_query);
        self.read_parameters.lock().insert(index, Arc::new(parameters));
        let Some(name) = unknown else { return Ok(()) };
        let address = &self.addresses[index];
        Err(Failure::Refused(Problem {
            code: ProblemCode::Invalid,
            message: format!("the release of controller {address} lacks the parameter `{name}`"),
            help: Some("upgrade the controllers, or omit that option".into()),
        }))
    }

    /// Also returns whether the controller runs the release of this client.
    async fn send_request(
        &self,
        index: usize,
        call: &Call,
        is_final: bool,
    ) -> Result<(Bytes, bool), Failure> {
        let mut builder = Request::builder()
            .method(call.method.clone())
            .uri(format!("https://{}{}", self.addresses[index], call.path_and_query))
            .header(AUTHORIZATION, self.authorization.clone())
            .header(CONTENT_TYPE, "application/json");
        if let Some(key) = call.idempotency_key {
            builder = builder.header(IDEMPOTENCY_KEY_HEADER, format!("{key:032x}"));
        }
        if let Some(record) = call.base_record {
            builder = builder.header(crate::BASE_RECORD_HEADER, record.as_str());
        }
        let membership = self.membership.lock().clone();
        if let Some(membership) = &membership {
            builder = builder.header(MEMBERSHIP_HEADER, membership);
        }
        if is_final {
            builder = builder.header(FINAL_ATTEMPT_HEADER, "true");
        }
        let request = builder.body(Full::new(call.body.clone())).map_err(|error| {
            let message = format!("cannot build the request: {error}");
            Failure::Refused(Problem { code: ProblemCode::Invalid, message, help: None })
        })?;
        let response = self.pool.request(request).await.map_err(|error| {
            let cause = describe_cause(&error);
            match (error.is_connect(), is_certificate_error(&error)) {
                (true, true) => Failure::Untrusted(cause),
                (true, false) => Failure::Unavailable(cause),
                (false, _) => Failure::InDoubt(cause),
            }
        })?;
        if let Some(later) = response.headers().get(MEMBERSHIP_HEADER) {
            let mut known = self.membership.lock();
            // The controller has compared it only with the one in this request.
            if *known == membership {
                *known = Some(later.clone());
                if let (Some(callback), Ok(text)) =
                    (&*self.membership_callback.lock(), later.to_str())
                {
                    callback.0(text);
                }
            }
        }
        let status = response.status();
        let is_committed = response.headers().contains_key(COMMITTED_REFUSAL_HEADER);
        let has_same_release = response
            .headers()
            .get(RELEASE_HEADER)
            .is_some_and(|it| it == env!("CARGO_PKG_VERSION"));
        let refusal_code = (response.headers().get(ATTEMPT_REFUSAL_HEADER))
            .and_then(|value| ProblemCode::from_http_status(value.to_str().ok()?.parse().ok()?));
        let body = response.into_body().map_frame(|frame| {
            if status.is_success() {
                *call.body_received_at.lock() = Some(Instant::now());
            }
            frame
        });
        let body = body.collect().await;
        let body = body.map_err(|error| Failure::InDoubt(describe_cause(&error)))?.to_bytes();
        if status.is_success() {
            return Ok((body, has_same_release));
        }
        Err(match serde_json::from_slice::<Problem>(&body) {
            Ok(problem) if let Some(code) = refusal_code => {
                Failure::AttemptRefused(Problem { code, ..problem })
            }
            Ok(Problem { code: ProblemCode::Unavailable, message, .. }) => {
                Failure::Unavailable(message)
            }
            Ok(Problem { code: ProblemCode::OutcomeUnknown, message, .. }) => {
                Failure::InDoubt(message)
            }
            // Releases before 0.6.0 mark no refusal, and do not commit that of a request which they
            // cannot parse. A controller of a later release may accept that request.
            Ok(problem @ Problem { code: ProblemCode::Invalid | ProblemCode::TooLarge, .. })
                if !is_committed =>
            {
                Failure::AttemptRefused(problem)
            }
            Ok(problem) => Failure::Refused(problem),
            Err(_) if status.is_client_error() => {
                let message = format!("the controller answered with HTTP status {status}");
                Failure::AttemptRefused(Problem { code: ProblemCode::Invalid, message, help: None })
            }
            Err(_) => Failure::InDoubt(format!("HTTP status {status}")),
        })
    }
}

fn parse_address(text: &str) -> Result<Authority, ConfigError> {
    let address = text.trim().trim_start_matches("https://").trim_end_matches('/');
    let authority = address.parse::<Authority>().ok().filter(|it| it.port_u16().is_some());
    authority.ok_or_else(|| ConfigError::Invalid(format!("controller {text:?} is not HOST:PORT")))
}

/// Iterates over `error` and its causes, also those that an `io::Error` wraps.
fn iter_causes<'a>(
    error: &'a (dyn Error + 'static),
) -> impl Iterator<Item = &'a (dyn Error + 'static)> {
    std::iter::successors(Some(error), |&error| {
        let wrapped = error.downcast_ref::<std::io::Error>().and_then(std::io::Error::get_ref);
        wrapped.map(|wrapped| wrapped as &(dyn Error + 'static)).or_else(|| error.source())
    })
}

fn describe_cause(error: &(dyn Error + 'static)) -> String {
    iter_causes(error).last().unwrap_or(error).to_string()
}

fn is_certificate_error(error: &(dyn Error + 'static)) -> bool {
    iter_causes(error)
        .any(|cause| matches!(cause.downcast_ref(), Some(rustls::Error::InvalidCertificate(_))))
}
