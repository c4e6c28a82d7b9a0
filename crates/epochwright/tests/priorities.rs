//! The marks that give functions their priorities.

use epochwright::glue::Priority;
use epochwright::{application, entity, functions};
use epochwright_engine::{Application, FunctionId};

#[entity]
pub struct Till {
    total: u64,
}

#[functions]
impl Till {
    #[priority(CRITICAL)]
    pub fn pay(&mut self) {
        self.total += 1;
    }

    #[priority(BACKGROUND)]
    #[open_to(SIGNED_IN)]
    pub fn audit(&mut self) {}

    pub fn get(&self) -> u64 {
        self.total
    }
}

#[test]
fn a_gateway_sees_each_functions_priority() {
    let application = application!(Till);
    let priorities = ["pay", "audit", "get"].map(|name| {
        let index = application.functions().iter().position(|it| it.name == name).unwrap();
        application.priority(FunctionId(index as u16))
    });
    assert_eq!(priorities, [Priority::Critical, Priority::Background, Priority::Normal]);
}
