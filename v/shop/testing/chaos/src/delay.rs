//! A link that returns every packet to the router after a delay. Not every kernel has netem.

use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;

pub(crate) const LINK: &str = "delay";
const DELAY: Duration = Duration::from_millis(100);
/// Beyond this many, the kernel drops packets, as a full router would.
const PACKETS_IN_FLIGHT: usize = 16_384;

/// Makes the link, and serves it for as long as the process lives.
pub(crate) fn start(mtu: u16) -> anyhow::Result<()> {
    let device = tun::create(tun::Configuration::default().tun_name(LINK).mtu(mtu).up());
    let entrance = Arc::new(device.context("cannot make a TUN device")?);
    let exit = entrance.clone();
    let (line, in_flight) = mpsc::sync_channel(PACKETS_IN_FLIGHT);
    thread::spawn(move || {
        let mut buffer = vec![0; mtu.into()];
        while let Ok(length) = entrance.recv(&mut buffer)
            && line.send((Instant::now() + DELAY, buffer[..length].to_vec())).is_ok()
        {}
    });
    thread::spawn(move || {
        for (due, packet) in in_flight {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            // A packet that cannot be written counts as lost.
            let _ = exit.send(&packet);
        }
    });
    Ok(())
}
