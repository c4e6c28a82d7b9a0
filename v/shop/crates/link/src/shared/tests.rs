use std::sync::atomic::Ordering::SeqCst;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

use super::memory::Memory;
use super::*;
use crate::tuning::TUNING;

async fn offer(doorbells: [Option<&Doorbell>; 2]) -> (Option<SharedLink>, Option<SharedLink>) {
    let (mut left, mut right) = duplex(64);
    let left = SharedLink::offer(&mut left, doorbells[0]);
    tokio::try_join!(left, SharedLink::offer(&mut right, doorbells[1])).unwrap()
}

async fn pair(left: &Doorbell, right: &Doorbell) -> (SharedLink, SharedLink) {
    let (left, right) = offer([Some(left), Some(right)]).await;
    (left.unwrap(), right.unwrap())
}

fn doorbells<const N: usize>() -> [Doorbell; N] {
    std::array::from_fn(|_| Doorbell::new().unwrap())
}

/// How often it has rung since the last call.
fn rings(doorbell: &Doorbell) -> u64 {
    let mut count = [0; 8];
    nix::unistd::read(doorbell, &mut count).map_or(0, |_| u64::from_ne_bytes(count))
}

/// Waits as a poll would. A lost wake-up fails the test.
fn sleep(doorbell: &Doorbell, link: &SharedLink) {
    if doorbell.arm([(link, Awaited::Kind(0))].into_iter()) {
        let began = std::time::Instant::now();
        while rings(doorbell) == 0 {
            assert!(began.elapsed().as_secs() < 60, "nobody rang");
            std::thread::yield_now();
        }
    }
    doorbell.disarm();
}

#[tokio::test]
async fn bytes_keep_their_order_and_no_wake_up_is_lost() {
    let [near, far] = doorbells();
    let (mut writer, mut reader) = pair(&near, &far).await;
    let mut random = StdRng::seed_from_u64(1);
    let mut sent = vec![0; 24 * TUNING.ring_bytes];
    random.fill(&mut sent[..]);
    let mut received = Vec::new();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let mut rest = &sent[..];
            while !rest.is_empty() {
                let most = if random.random_bool(0.002) { 3 * TUNING.ring_bytes } else { 2000 };
                let length = random.random_range(1..=most).min(rest.len());
                let mut message = rest.split_off(..length).unwrap();
                while !message.is_empty() {
                    match writer.write(message) {
                        Ok(count) => message = &message[count..],
                        Err(_) => sleep(&near, &writer),
                    }
                }
                writer.announce(0);
            }
        });
        let mut buffer = vec![0; 70_001];
        while received.len() < sent.len() {
            match reader.read(&mut buffer) {
                Ok(count) => received.extend_from_slice(&buffer[..count]),
                Err(_) => sleep(&far, &reader),
            }
        }
    });
    assert!(received == sent);
}

#[tokio::test]
async fn only_the_last_awaited_sender_rings() {
    let [hub, a, b, c] = doorbells();
    let links = [pair(&hub, &a).await, pair(&hub, &b).await, pair(&hub, &c).await];
    let arm = |awaited: [Awaited; 3]| hub.arm(links.iter().map(|it| &it.0).zip(awaited));
    let announce = |sender: usize, kind| {
        links[sender].1.announce(kind);
        rings(&hub)
    };
    assert!(arm([Awaited::Kind(1), Awaited::Kind(1), Awaited::Nothing]));
    let rung = [(2, 1), (0, 1), (0, 1), (1, 2), (1, 1)].map(|(from, kind)| announce(from, kind));
    assert_eq!(rung, [0, 0, 0, 0, 1]);

    assert!(arm([Awaited::Any; 3]));
    assert_eq!([announce(2, 7), announce(0, 7)], [1, 0]);

    assert!(arm([Awaited::Kind(1); 3]));
    links[2].1.wake();
    assert_eq!(rings(&hub), 1);

    assert!(arm([Awaited::Any; 3]));
    hub.disarm();
    assert_eq!(announce(0, 1), 0);
}

#[tokio::test]
async fn neither_end_shares_if_one_cannot() {
    let [doorbell] = doorbells();
    assert!(matches!(offer([Some(&doorbell), None]).await, (None, None)));
}

/// With a wrong name, it is as if the ends had networks of their own.
#[tokio::test]
async fn neither_end_shares_after_a_wrong_name_or_secret() {
    for changed in [0, 16] {
        let [near, far] = doorbells();
        let ((mut left, mut from_left), (mut right, mut to_right)) = (duplex(64), duplex(64));
        tokio::spawn(async move {
            let mut first = [0; 32];
            from_left.read_exact(&mut first).await?;
            first[changed] ^= 1;
            to_right.write_all(&first).await?;
            tokio::io::copy_bidirectional(&mut from_left, &mut to_right).await
        });
        let left = SharedLink::offer(&mut left, Some(&near));
        let links = tokio::try_join!(left, SharedLink::offer(&mut right, Some(&far)));
        assert!(matches!(links, Ok((None, None))));
    }
}

#[test]
fn an_impossible_position_is_an_error() {
    for position in [TUNING.ring_bytes as u64 + 1, u64::MAX] {
        let file = ring::create().unwrap();
        let memory = Memory::map(&file, TUNING.ring_bytes).unwrap();
        memory.word(ring::WRITTEN).store(position, SeqCst);
        memory.word(ring::READ).store(position, SeqCst);
        let read = Reader::map(&file).unwrap().read(&mut [0; 8]);
        let written = Writer::map(&file).unwrap().write(&[0; 8]);
        assert_eq!([read, written].map(|it| it.unwrap_err().kind()), [ErrorKind::InvalidData; 2]);
    }
}

#[test]
fn memory_that_is_short_or_could_shrink_is_refused() {
    assert!(Reader::map(&Memory::create(8).unwrap()).is_err());
    let file = tempfile::tempfile().unwrap();
    file.set_len(std::fs::File::from(ring::create().unwrap()).metadata().unwrap().len()).unwrap();
    assert!(Reader::map(&file.into()).is_err());
}
