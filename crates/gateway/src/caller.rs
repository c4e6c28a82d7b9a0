//! The limits of the token that a request came with.

use std::borrow::Cow;
use std::sync::Arc;

use epochwright_cluster::overload::{Client, Priority};
use epochwright_engine::actions::is_reserved;
use epochwright_engine::{self as engine, Allow, expiry, imports, indexes};
use epochwright_link::{Grant, TokenPriority};
use hyper::StatusCode;

use crate::backpressure::{ANONYMOUS, Token, USERS};
use crate::outcome::Refusal;
use crate::public::{Allowance, EXPIRED, User, WatchPermit, ids};
use crate::refusals::Refused;
use crate::validate::{Catalog, Unchecked, make_id};

/// The default has no limits.
#[derive(Clone, Default)]
pub(crate) struct Caller {
    /// That of a named token.
    pub(crate) grant: Option<Arc<Grant>>,
    /// It is no administrator, so the runtime's own entity types are closed to it.
    pub(crate) only_calls: bool,
    /// `None` unless the gateway knows the token.
    pub(crate) token: Token,
    /// `None` for the cluster's own tokens.
    pub(crate) person: Option<Person>,
    /// Functions take it for anonymous, since its reply is for anyone.
    pub(crate) is_hidden: bool,
    /// Its request has asked to give way to all others.
    pub(crate) is_background: bool,
}

/// One of the public.
#[derive(Clone)]
pub(crate) enum Person {
    User(Arc<User>),
    /// With the allowance of its address.
    Anonymous(Arc<Allowance>),
}

impl Caller {
    pub(crate) fn user(user: Arc<User>) -> Self {
        Self {
            grant: None,
            only_calls: true,
            token: USERS,
            person: Some(Person::User(user)),
            ..Self::default()
        }
    }

    pub(crate) fn anonymous(allowance: Arc<Allowance>) -> Self {
        let person = Some(Person::Anonymous(allowance));
        Self { grant: None, only_calls: true, token: ANONYMOUS, person, ..Self::default() }
    }

    pub(crate) fn is_public(&self) -> bool {
        self.person.is_some()
    }

    fn as_user(&self) -> Option<&Arc<User>> {
        if let Some(Person::User(user)) = &self.person { Some(user) } else { None }
    }

    fn allowance(&self) -> Option<&Arc<Allowance>> {
        self.person.as_ref().map(|person| match person {
            Person::User(user) => &user.allowance,
            Person::Anonymous(allowance) => allowance,
        })
    }

    /// What functions see of it.
    pub(crate) fn in_call(&self) -> engine::Caller<'_> {
        match &self.person {
            _ if self.is_hidden => engine::Caller::Anonymous,
            None => engine::Caller::Token,
            Some(Person::Anonymous(_)) => engine::Caller::Anonymous,
            Some(Person::User(user)) => engine::Caller::User(&user.subject),
        }
    }

    /// The ID under which the cluster knows its call.
    pub(crate) fn stored_id<'a>(&self, id: &'a str) -> Cow<'a, str> {
        self.as_user().map_or(id.into(), |user| user.scope.stored(id).into())
    }

    /// Counts a call, a read or a lookup of this size against its rate.
    pub(crate) fn spend(&self, bytes: usize) -> Result<(), Refusal> {
        self.allowance().map_or(Ok(()), |allowance| allowance.spend(bytes))
    }

    /// The watches count against it until the result is dropped.
    pub(crate) fn admit_watches(&self, count: usize) -> Result<Option<WatchPermit>, Refusal> {
        self.allowance().map(|allowance| allowance.admit_watches(count)).transpose()
    }

    pub(crate) fn check_expiry(&self) -> Result<(), Refusal> {
        if self.as_user().is_none_or(|user| user.is_valid()) { Ok(()) } else { Err(EXPIRED) }
    }

    /// Ends when a user's token expires or its key is withdrawn, and never for anyone else.
    pub(crate) fn ended(&self) -> impl Future<Output = ()> + Send + use<> {
        let user = self.as_user().cloned();
        async move {
            match user {
                Some(user) => user.ended().await,
                None => std::future::pending().await,
            }
        }
    }

    /// The two tokens without names and the public have numbers above all others, and never the same.
    pub(crate) fn client(&self) -> Client {
        Client(match (&self.grant, self.token) {
            _ if self.as_user().is_some() => Client::USERS.0,
            _ if self.is_public() => Client::ANONYMOUS.0,
            (Some(grant), _) => grant.number,
            (None, Some([low, high, ..])) => {
                (Grant::MAX_NUMBER + 1)
                    | u16::from_le_bytes([low, high]) << 2
                    | u16::from(self.only_calls)
            }
            (None, None) => 0,
        })
    }

    pub(crate) fn priority(&self) -> Priority {
        match self.grant.as_ref().and_then(|grant| grant.priority) {
            _ if self.is_background => Priority::Background,
            Some(TokenPriority::Background) => Priority::Background,
            Some(TokenPriority::Critical) => Priority::Critical,
            None => Priority::Normal,
        }
    }

    /// Stands for its calls where they are refused before their functions are known.
    pub(crate) fn as_refused(&self) -> Refused {
        Refused { function: None, client: self.client(), priority: self.priority() }
    }

    /// A token that may call anything may import. The notes are about request IDs, and are confined as those are.
    pub(crate) fn check_import(&self, job: &str) -> Result<(), Refusal> {
        self.require(|grant| !grant.functions.is_empty(), || "import".into())?;
        self.check_id(job)
    }

    pub(crate) fn check_call(
        &self,
        catalog: &Catalog,
        call: &Unchecked<'_>,
    ) -> Result<(), Refusal> {
        let Unchecked { id, is_read, entity, key, function, .. } = *call;
        if self.is_public() {
            self.check_marks(catalog.allowed(entity, function), key, is_read)?;
            return if is_read { Ok(()) } else { ids::check_expiry(id) };
        } else if entity == imports::TYPE {
            self.check_import(key)?;
        } else {
            self.check_function(entity, function)?;
        }
        if is_read { Ok(()) } else { self.check_id(id) }
    }

    /// The refusal does not tell a closed function from one that does not exist.
    fn check_marks(&self, marks: &[Allow], key: &str, is_read: bool) -> Result<(), Refusal> {
        let held = self.as_user().map_or(&[][..], |user| &user.held);
        if marks.iter().any(|mark| mark.admits(self.in_call(), held, key, is_read)) {
            return Ok(());
        }
        let message = match marks.contains(&Allow::Anyone) {
            true => "this caller may only read or watch this function",
            false => "this caller may not use this function",
        };
        Err(Refusal::fixed(StatusCode::FORBIDDEN, "forbidden", message))
    }

    pub(crate) fn check_function(&self, entity: &str, function: &str) -> Result<(), Refusal> {
        // Reading an index takes the same right as calling a function of its type with that name.
        let index = (entity == indexes::TYPE).then(|| function.rsplit_once('.')).flatten();
        let (entity, function) = index.unwrap_or((entity, function));
        if self.only_calls && is_reserved(entity) {
            return Err(Refusal::NOT_AN_ADMINISTRATOR);
        }
        self.require(
            |grant| grant.may_call(entity, function),
            || format!("call {entity}.{function}"),
        )
    }

    pub(crate) fn check_topic(&self, topic: &str) -> Result<(), Refusal> {
        self.require(|grant| grant.may_read(topic), || format!("read the topic {topic}"))
    }

    pub(crate) fn check_id(&self, id: &str) -> Result<(), Refusal> {
        if self.as_user().is_some() {
            return Ok(());
        }
        let prefix = self.id_prefix();
        let is_own = |_: &Grant| expiry::after_expiry(id.as_bytes()).starts_with(prefix.as_bytes());
        self.require(is_own, || format!("use request IDs that do not start with {prefix}"))
    }

    pub(crate) fn check_lookups(&self) -> Result<(), Refusal> {
        if self.as_user().is_some() {
            return self.spend(0);
        }
        self.require(Grant::may_look_up, || "look up requests; send the call again instead".into())
    }

    /// An entity's fields show more than any one function may.
    pub(crate) fn check_browsing(&self) -> Result<(), Refusal> {
        self.require(Grant::may_call_all, || "browse entities".into())
    }

    /// An ID for a call that came without one.
    pub(crate) fn make_id(&self) -> String {
        let mut id = make_id();
        id.insert_str(0, self.id_prefix());
        id
    }

    fn id_prefix(&self) -> &str {
        self.grant.as_ref().and_then(|grant| grant.id_prefix.as_deref()).unwrap_or_default()
    }

    fn require(
        &self,
        allows: impl FnOnce(&Grant) -> bool,
        action: impl FnOnce() -> String,
    ) -> Result<(), Refusal> {
        if self.is_public() {
            return Err(Refusal::NOT_PUBLIC);
        } else if self.grant.as_deref().is_none_or(allows) {
            return Ok(());
        }
        let message = format!("this token may not {}", action());
        Err(Refusal::new(StatusCode::FORBIDDEN, "forbidden", message))
    }
}

#[test]
fn a_token_has_its_priority_and_a_request_can_only_lower_that() {
    use Priority::{Background, Critical, Normal};

    let priorities = |grant: &str| {
        let grant = Some(Arc::new(serde_json::from_str(grant).unwrap()));
        [(false, Normal), (false, Critical), (false, Background), (true, Critical)].map(
            |(is_background, function)| {
                let caller = Caller { grant: grant.clone(), is_background, ..Caller::default() };
                function.with(caller.priority())
            },
        )
    };
    assert_eq!(priorities("{}"), [Normal, Critical, Background, Background]);
    let critical = priorities(r#"{"priority": "critical"}"#);
    assert_eq!(critical, [Critical, Critical, Background, Background]);
    assert_eq!(priorities(r#"{"priority": "background"}"#), [Background; 4]);
}
