//! A crowd that is too large for the cluster, whose clients repeat each ID until it has run.

use std::collections::{BTreeMap, BTreeSet};

use futures::stream::FusedStream;

use super::model::{State, millis};
use super::*;
use crate::refusals::Names;

const CAPACITY: usize = 5;
/// A client sends its calls of so many milliseconds together.
const BATCH: usize = 4;

struct Crowd {
    /// The calls' numbers in the order of their commits. They arrived in the order of their numbers.
    served: Vec<usize>,
    millis: usize,
    attempts: usize,
    /// The longest wait that a gateway has reported, in seconds.
    reported_wait: f64,
}

impl Crowd {
    /// Unless they `keep_ids`, clients look new in each attempt, as if gateways remembered nothing.
    fn new(gateways: usize, rate: usize, length: usize, keep_ids: bool) -> Self {
        let (start, mut state) = (Instant::now(), State::new(Cluster::new(CAPACITY)));
        let mut in_flights = Vec::from_iter((0..gateways).map(|_| in_flight(start)));
        let mut crowd = Self { served: Vec::new(), millis: 0, attempts: 0, reported_wait: 0.0 };
        // By time: batches, each with its gateway and its earlier attempts.
        let mut due = BTreeMap::<usize, Vec<(usize, u32, Vec<usize>)>>::new();
        for time in (0..length).step_by(BATCH) {
            let calls = Vec::from_iter(time * rate..(time + BATCH) * rate);
            due.entry(time).or_default().push((time / BATCH % gateways, 0, calls));
        }
        let (mut open, mut random) = (Vec::new(), StdRng::seed_from_u64(1));
        while crowd.served.len() < rate * length {
            let (time, now) = (crowd.millis, start + millis(crowd.millis));
            assert!(time < 60_000, "{} were served", crowd.served.len());
            for (gateway, attempts, calls) in due.remove(&time).unwrap_or_default() {
                let id = |call| Some(format!("{call}/{}", if keep_ids { 0 } else { attempts }));
                let (ids, (sender, chunks)) =
                    (Vec::from_iter(calls.iter().map(id)), mpsc::unbounded());
                let who = (Client(0), Priority::Normal, attempts > 0);
                submit_attempt((|| 0, 0, 0), who, &mut in_flights[gateway], &ids, &sender, now);
                crowd.attempts += calls.len();
                open.push((gateway, attempts, BTreeSet::from_iter(calls), chunks));
            }
            state.append(&mut in_flights, time, now);
            state.execute(&mut in_flights, time, now);
            in_flights.iter_mut().for_each(|it| it.advance(state.cut.as_ref(), now));
            open.retain_mut(|(gateway, attempts, calls, chunks)| {
                let lines =
                    std::iter::from_fn(|| chunks.try_recv().ok()).flat_map(Chunk::into_lines);
                for (_, _, line) in lines.filter(|(_, status, _)| status.is_success()) {
                    let call = str::from_utf8(&line).unwrap().split(['"', '/']).nth(3).unwrap();
                    crowd.served.extend(calls.take(&call.parse().unwrap()));
                }
                if chunks.is_terminated() && !calls.is_empty() {
                    let pause = (320 << (*attempts).min(2)).min(1000);
                    let calls = Vec::from_iter(std::mem::take(calls));
                    let again = ((*gateway + 1) % gateways, *attempts + 1, calls);
                    due.entry(time + random.random_range(pause / 2..pause))
                        .or_default()
                        .push(again);
                }
                !chunks.is_terminated()
            });
            let names = Names { functions: &functions(), token: &|_| String::new() };
            let overload = in_flights[0].backpressure.throttle.refusals.overload(&names, now);
            let wait = overload.map_or(0.0, |it| it.longest_wait_seconds);
            (crowd.reported_wait, crowd.millis) = (crowd.reported_wait.max(wait), time + 1);
        }
        crowd
    }

    /// How many seconds of the cluster's work this share of the calls were served from their turns, at most.
    fn out_of_turn(&self, share: f64) -> f64 {
        let mut distances =
            Vec::from_iter(self.served.iter().enumerate().map(|(at, call)| at.abs_diff(*call)));
        distances.sort_unstable();
        distances[((distances.len() - 1) as f64 * share) as usize] as f64 / CAPACITY as f64 / 1000.0
    }
}

#[test]
fn a_crowd_is_served_in_about_the_order_of_its_arrival_and_no_slower_for_that() {
    for gateways in [1, 3] {
        let [fair, forgetful] = [true, false].map(|keep_ids| {
            let crowd = Crowd::new(gateways, 3 * CAPACITY, 8000, keep_ids);
            let Crowd { millis, attempts, reported_wait, .. } = crowd;
            let turns = [0.5, 0.9, 0.99, 1.0].map(|share| crowd.out_of_turn(share));
            println!("{gateways}, {keep_ids}: {millis} ms, {attempts} attempts, {turns:?}, {reported_wait}");
            crowd
        });
        assert!(fair.out_of_turn(0.9) < forgetful.out_of_turn(0.9) / 3.0);
        assert!(fair.millis < forgetful.millis * 11 / 10);
        assert!(fair.reported_wait > 12.0, "the last wait for two thirds of the whole time");
    }
}
