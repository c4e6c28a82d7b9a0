//! Checks whether each replica of a running cluster's log and store has all the data.

use std::net::SocketAddr;
use std::path::Path;

use epochwright_link::{Credentials, Links};
use epochwright_local::{Manifest, Role};
use epochwright_log::embedded::are_replicas_healthy;

use crate::ceph::{CephCli, all_caught_up};

/// Always true for a log and a store that have no replicas.
pub(crate) fn caught_up(manifest: &Manifest, dir: &Path) -> bool {
    let option = |role, name: &str| {
        let mut words = manifest.with_role(role).next()?.command.iter();
        words.find(|word| *word == name).and_then(|_| words.next())
    };
    let log = option(Role::Log, "--replicas").is_none_or(|replicas| {
        let credentials = option(Role::Log, "--credentials").map(Credentials::in_folder);
        let links = credentials.map_or(Ok(Links::default()), |it| Links::mutual(&it));
        links.is_ok_and(|links| are_replicas_healthy(&links, replicas))
    });
    let store = option(Role::Store, "--monitors").zip(option(Role::Store, "--tools"));
    log && store.is_none_or(|(monitors, tools)| {
        let monitors: Vec<SocketAddr> = monitors.split(',').flat_map(str::parse).collect();
        let key_file = option(Role::Store, "--key-file").map(Path::new);
        CephCli::open(tools.as_ref(), dir, &monitors, key_file).is_ok_and(|cli| all_caught_up(&cli))
    })
}
