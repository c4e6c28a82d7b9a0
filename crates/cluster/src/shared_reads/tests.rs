//! A model of a cluster with two counters, for what the simulator's applications never do: look at their
//! callers. Its runs end in any order, and some are lost or shed.

use epochwright_engine::{Position, Sources};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

const TICK: Duration = Duration::from_millis(20);

/// It reads the counter of its key. While that is a multiple of three, it also looks at its caller.
fn function(counter: u64, caller: &str) -> (String, bool) {
    let looks = counter.is_multiple_of(3);
    (format!("{counter} {}", if looks { caller } else { "" }), looks)
}

struct Member {
    key: usize,
    caller: &'static str,
    /// No value of it may be older.
    epoch: Epoch,
    value: Option<String>,
}

struct Model {
    shared: SharedReads,
    /// The counters after each epoch.
    states: Vec<[u64; 2]>,
    /// The first epoch whose changes have not been noted.
    unnoted: usize,
    members: BTreeMap<u64, Member>,
    /// Each with its ticket, key, caller and epoch.
    in_flight: Vec<(u64, usize, String, usize)>,
    runs: usize,
    now: Duration,
}

impl Model {
    fn new(counters: [u64; 2]) -> Self {
        let (shared, (members, in_flight, runs, now)) =
            (SharedReads::new(0, Duration::from_secs(5)), Default::default());
        Self { shared, states: vec![counters], unnoted: 0, members, in_flight, runs, now }
    }

    fn join(&mut self, number: u64, key: usize, caller: &'static str, watches: bool) {
        let arguments = format!("{caller}{{}}");
        let (name, arguments) = (["0", "1"][key], arguments.as_bytes());
        let call = Call { entity: "counter", key: name, function: "get", arguments };
        let epoch = self.states.len() as Epoch - 1;
        self.members.insert(number, Member { key, caller, epoch, value: None });
        match watches {
            true => self.shared.watch(number, call, Client(caller.len() as u16)),
            false => self.shared.read(number, call, Client(caller.len() as u16)),
        }
    }

    fn commit(&mut self, key: Option<usize>) {
        let mut counters = self.states[self.states.len() - 1];
        key.inspect(|key| counters[*key] += 1);
        self.states.push(counters);
    }

    fn note_changes(&mut self) {
        for epoch in std::mem::replace(&mut self.unnoted, self.states.len())..self.states.len() {
            let (old, new) = (self.states[epoch.saturating_sub(1)], self.states[epoch]);
            let changed = (0..2).filter(|key| old[*key] != new[*key]).map(|it| SourceId(it as u64));
            self.shared.note_changes(epoch as Epoch, Some(changed.collect()), self.now);
        }
    }

    fn tick(&mut self) {
        self.now += TICK;
        self.shared.advance(self.now);
        self.shared.send(|request| {
            let Call { key, arguments, .. } = request.action.call().unwrap();
            let caller = str::from_utf8(arguments).unwrap().strip_suffix("{}").unwrap().into();
            let epoch = self.states.len() - 1;
            self.in_flight.push((request.ticket, key.parse().unwrap(), caller, epoch));
            self.runs += 1;
        });
    }

    fn finish(&mut self, at: usize) {
        let (ticket, key, caller, epoch) = self.in_flight.remove(at);
        let ((result, caller), mut answer) =
            (function(self.states[epoch][key], &caller), Vec::new());
        let position = Position::after(epoch as Epoch);
        append(&mut answer, &Answer::Committed { position, result: result.as_bytes() });
        let sources = Sources { entities: &(key as u64).to_le_bytes(), time: false, caller };
        let reply = Reply { ticket, answer: Answer::Sourced { sources, answer: &answer } };
        let Some(delivery) = self.shared.answer(reply, self.now) else { return };
        for number in delivery.readers().chain(delivery.watchers.iter().copied()) {
            let member = self.members.get_mut(&number).expect("it has left, or had its answer");
            assert!(position.epoch >= member.epoch, "it goes back");
            assert_eq!(result, function(self.states[epoch][member.key], member.caller).0);
            (member.epoch, member.value) = (position.epoch, Some(result.clone()));
        }
        delivery.readers().for_each(|number| _ = self.members.remove(&number));
    }

    fn calm(&mut self, ticks: usize) {
        for _ in 0..ticks {
            self.commit(None);
            self.note_changes();
            self.tick();
            (0..self.in_flight.len()).for_each(|_| self.finish(0));
        }
    }
}

#[test]
fn nobody_gets_anothers_value_goes_back_or_ends_on_a_stale_one() {
    for seed in 0..300 {
        let (mut rng, mut model) = (StdRng::seed_from_u64(seed), Model::new([0, 1]));
        let (mut watchers, pace) = (Vec::new(), rng.random_range(1..40));
        for number in 0..400 {
            let (key, run) =
                (rng.random_range(0..2), rng.random_range(0..model.in_flight.len().max(1)));
            let caller = ["", "?", "@3:ada", "@3:bob"][rng.random_range(0..4)];
            match rng.random_range(0..10) {
                0 => model.join(number, key, caller, false),
                1 if watchers.len() < 5 => {
                    model.join(number, key, caller, true);
                    watchers.push(number);
                }
                1 => {
                    for leaver in watchers.drain(rng.random_range(0..5)..) {
                        model.members.remove(&leaver);
                        model.shared.unwatch(leaver);
                    }
                }
                2 => model.commit(Some(key)),
                3 => model.note_changes(),
                4 | 5 if !model.in_flight.is_empty() => model.finish(run),
                6 if !model.in_flight.is_empty() && number % 5 == 0 => {
                    let reply =
                        Reply { ticket: model.in_flight.remove(run).0, answer: Answer::Shed };
                    if let Some(delivery) = model.shared.answer(reply, model.now) {
                        assert!(delivery.watchers.is_empty());
                        delivery.readers().for_each(|number| _ = model.members.remove(&number));
                    }
                }
                7 if number % 10 == 0 => model.shared.send_all_again(),
                _ => (0..pace).for_each(|_| model.tick()),
            }
        }
        model.calm(100);
        let counters = model.states[model.states.len() - 1];
        for number in watchers {
            let Member { key, caller, value, .. } = &model.members[&number];
            assert_eq!(*value, Some(function(counters[*key], caller).0), "seed {seed}");
            model.shared.unwatch(number);
        }
        assert!(
            model.shared.is_idle()
                && model.shared.by_call.is_empty()
                && model.shared.due.is_empty()
        );
        assert_eq!(model.shared.dependents.of(&[SourceId(0), SourceId(1)]), [] as [GroupId; 0]);
    }
}

#[test]
fn runs_follow_the_changes_and_the_callers_but_not_the_watchers() {
    let mut model = Model::new([1, 1]);
    let runs = |model: &mut Model| {
        model.calm(100);
        std::mem::take(&mut model.runs)
    };
    (0..1000).for_each(|n| model.join(n, 0, ["@3:ada", "@3:bob"][n as usize % 2], n % 3 > 0));
    assert_eq!([runs(&mut model), runs(&mut model)], [1, 0]);
    for (key, expected) in [(1, 0), (0, 1), (0, 3), (0, 2)] {
        model.commit(Some(key));
        assert_eq!(runs(&mut model), expected);
    }
}
