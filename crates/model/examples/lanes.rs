//! Searches the model of lanes further than CI has time for: `lanes SIGNED LOSSES CREDITS [THREADS]`.
//! It tries every choice of `SIGNED` transfers. `LOSSES` and `CREDITS` are 0 or 1.

use lantern_model::lanes::{Scenario, choices};
use std::{sync::Mutex, thread};

fn main() {
    let arguments = std::env::args().skip(1);
    let numbers: Vec<u32> = arguments
        .map(|text| text.parse().expect("a number"))
        .collect();
    let [signed, losses, credits, ref threads @ ..] = numbers[..] else {
        panic!("usage: lanes SIGNED LOSSES CREDITS [THREADS]")
    };

    let all = choices(signed);
    let count = all.len();
    let left = Mutex::new(all);
    let explore = |signed| {
        let scenario = Scenario {
            signed,
            loss: losses > 0,
            credit: credits > 0,
            flaw: None,
        };
        (scenario.explore()).unwrap_or_else(|found| panic!("{scenario:?}: {found:#?}"))
    };
    let next = || left.lock().expect("nothing panics with the lock").pop();
    let work = || std::iter::from_fn(next).map(explore).sum::<usize>();

    let states: usize = thread::scope(|scope| {
        let workers =
            Vec::from_iter((0..*threads.first().unwrap_or(&1)).map(|_| scope.spawn(work)));
        (workers
            .into_iter()
            .map(|worker| worker.join().expect("no promise is broken")))
        .sum()
    });
    println!("{count} choices, {states} states, no violation");
}
