//! Two functions of different priorities, which together ask for more than the cluster can do.

use Priority::{Background, Critical, Normal};

use super::*;

/// The cluster can run about 18 calls a millisecond, and the loads begin after a second.
fn run(priorities: [Priority; 2], loads: [usize; 2]) -> Run {
    let cluster =
        Cluster { first_cost: Some(1.0), shares_gateway: true, priorities, ..Cluster::new(20) };
    Run::through([any_key; 2], cluster, 6000, 0..0, |time| if time < 1000 { [1, 1] } else { loads })
}

#[test]
fn the_higher_priority_loses_no_call_though_it_needs_most_of_the_cluster() {
    for priorities in [[Critical, Normal], [Normal, Background], [Critical, Background]] {
        for lower in [10, 100] {
            let (run, case) =
                (run(priorities, [14, lower]), format!("{priorities:?} beside {lower}"));
            let (p99, served) = (run.p99(0..1, 2500..5500), run.served(1, 2500..5500) / 3);
            println!("{case}: a p99 of {p99} ms, and {served} other calls a second");
            assert_eq!(run.total(0..6000, |seen| seen.refused_at[0]), 0, "{case}");
            assert!(p99 <= 250 && served > 500, "{case}");
        }
    }
    let equals = run([Normal; 2], [14, 10]);
    assert!(equals.total(0..6000, |seen| seen.refused_at[0]) > 0);
}

#[test]
fn too_many_critical_calls_are_refused_too_and_starve_no_other() {
    let run = run([Critical, Normal], [60, 10]);
    assert!(run.served(0, 2500..5500) / 3 > 14_000 && run.p99(0..1, 3000..5500) <= 500);
    assert!(run.served(1, 2500..5500) / 3 > 300);
    assert_eq!(run.total(0..6000, |seen| seen.timed_out), 0);
}

#[test]
fn background_calls_keep_epochs_short_for_others_and_have_the_cluster_when_alone() {
    let [beside_background, beside_normal] =
        [Background, Normal].map(|it| run([Normal, it], [1, 30]));
    let alone = run([Normal; 2], [1, 0]).p99(0..1, 2500..5500);
    let p99s = [&beside_background, &beside_normal].map(|run| run.p99(0..1, 2500..5500));
    println!("{alone} ms alone, and {p99s:?}");
    assert!(p99s[0] <= 2 * alone && p99s[1] > 2 * alone);
    assert!(beside_background.served(1, 2500..5500) / 3 > 5000);
    assert!(run([Normal, Background], [0, 30]).served(1, 3500..5500) / 2 > 16_000);
}
