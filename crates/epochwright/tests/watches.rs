//! Watches in the test kit.

use std::time::Duration;

use epochwright::testing::Kit;
use epochwright::{Result, abort, application, entity, functions};

#[entity]
pub struct Seat {
    fan: Option<String>,
}

#[functions]
impl Seat {
    pub fn take(&mut self, fan: String) {
        self.fan = Some(fan);
    }

    #[open_to(SIGNED_IN)]
    pub fn is_mine(&self) -> Result<bool> {
        let Some(fan) = &self.fan else { return abort("free", "") };
        Ok(self.caller().subject() == Some(fan))
    }

    pub fn second(&self) -> u64 {
        self.now() / 1_000_000
    }
}

#[test]
fn a_watch_gives_each_outcome_that_differs_and_never_writes() {
    let kit = Kit::new(application!(Seat));
    let mut watches = ["ada", "bo"].map(|fan| kit.user(fan).watch::<Seat>("1").is_mine());
    let mut seconds = kit.watch::<Seat>("1").second();
    assert_eq!(watches[0].next().unwrap().unwrap_err().code, "free");
    assert_eq!([seconds.next(), seconds.next()], [Some(Ok(0)), None]);

    let write = kit.watch::<Seat>("1").take("bo".into()).next().unwrap();
    assert_eq!((write.unwrap_err().code.as_str(), watches[0].next()), ("not_read_only", None));
    kit.entity::<Seat>("1").take("ada".into()).unwrap();
    kit.advance(Duration::from_secs(2));
    assert_eq!(watches.map(Vec::from_iter), [[Ok(true)], [Ok(false)]]);
    assert_eq!(seconds.next(), Some(Ok(2)));

    let refused = kit.anonymous().watch::<Seat>("1").is_mine().next().unwrap();
    assert_eq!(refused.unwrap_err().code, "forbidden");
}
