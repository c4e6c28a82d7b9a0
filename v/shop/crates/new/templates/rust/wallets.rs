use @CRATE@::Wallet;
use epochwright::application;
use epochwright::testing::Kit;

#[test]
fn money_cannot_be_spent_twice() {
    let kit = Kit::new(application!(Wallet));
    kit.entity::<Wallet>("ada").deposit(100).unwrap();

    // Queued calls run concurrently.
    let race = ["bo", "cy"].map(|to| kit.queue::<Wallet>("ada").transfer(to, 60));
    assert_eq!(race.iter().filter(|call| call.outcome().is_ok()).count(), 1);
    assert_eq!(kit.entity::<Wallet>("ada").balance(), Ok(40));
}
