//! A copy of a cluster's folder runs beside its original. See journal/bugs/W150.md.

use std::fs;
use std::io::Read;
use std::net::TcpStream;
use std::process::Command;

use epochwright_infra::Cluster;
use epochwright_local::Role;

use crate::rig::{Rig, eventually};

/// The number of the folder that ends the greeting of the node at this address.
fn greeted_with(address: &str) -> u64 {
    eventually("a greeting", || {
        let mut greeting = [[0; 8]; 2];
        TcpStream::connect(address).ok()?.read_exact(greeting.as_flattened_mut()).ok()?;
        Some(u64::from_be_bytes(greeting[1]))
    })
}

/// The number that all of this cluster's nodes have.
fn folder_number(cluster: &Cluster) -> u64 {
    let manifest = cluster.manifest();
    let number = greeted_with(manifest.process("log-0").unwrap().option("--listen").unwrap());
    for worker in manifest.with_role(Role::Worker) {
        assert_eq!(greeted_with(worker.option("--listen").unwrap()), number);
    }
    // A gateway greets only those that it dials.
    let variable = format!("EPOCHWRIGHT_UP_FOLDER={number}");
    for node in &manifest.processes {
        let environment = fs::read(format!("/proc/{}/environ", node.pid)).unwrap();
        let has_it = environment.split(|byte| *byte == 0).any(|it| it == variable.as_bytes());
        assert!(has_it, "{} lacks {variable}", node.name);
    }
    number
}

/// A test of the crate `link` shows that nodes with two such numbers refuse each other.
#[test]
fn up_gives_the_nodes_of_a_copy_another_number_than_those_of_its_original() {
    let (mut original, dir) = (Rig::start(1), tempfile::tempdir().unwrap());
    original.cluster.kill_everything().unwrap();
    let copied = Command::new("cp").arg("-a").arg(original.path(".")).arg(dir.path()).status();
    assert!(copied.unwrap().success());
    let options = ["--workers", "1", "--no-restart"];
    original.cluster.start_again(&options).unwrap();
    let copy = Cluster::start(env!("CARGO_BIN_EXE_rogue"), dir.path(), &options).unwrap();

    let numbers = [&original.cluster, &copy].map(folder_number);
    assert!(!numbers.contains(&0), "a node with 0 meets anyone");
    assert_ne!(numbers[0], numbers[1]);
}
