//! What a command has reported as done is still so after a power cut of the disk that it wrote to.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::client::Client;
use crate::{LARKSPUR, start};

/// A file system in a file. It writes to that file only what it is told to sync.
struct Disk {
    image: PathBuf,
    path: PathBuf,
}

impl Disk {
    /// Needs root, and a loop device.
    fn mount(image: PathBuf) -> Option<Self> {
        let path = image.with_extension("mounted");
        fs::create_dir_all(&path).unwrap();
        let mut mount = Command::new("mount");
        mount.args(["-o", "loop,commit=600,noauto_da_alloc"]).args([&image, &path]);
        mount.status().ok()?.success().then_some(Self { image, path })
    }

    fn files_after_a_power_cut(&self) -> BTreeMap<PathBuf, Vec<u8>> {
        let copy = self.image.with_file_name("copy");
        // A mount namespace that began meanwhile may still have the last copy, and `mount` would share its cache.
        _ = fs::remove_file(&copy);
        fs::copy(&self.image, &copy).unwrap();
        Self::mount(copy).unwrap().files()
    }

    fn files(&self) -> BTreeMap<PathBuf, Vec<u8>> {
        let (mut files, mut folders) = (BTreeMap::new(), vec![self.path.clone()]);
        while let Some(folder) = folders.pop() {
            for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
                match fs::read(&path) {
                    Ok(bytes) => {
                        _ = files.insert(path.strip_prefix(&self.path).unwrap().into(), bytes)
                    }
                    Err(_) => folders.push(path),
                }
            }
        }
        files
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        _ = Command::new("umount").arg("--lazy").arg(&self.path).status();
    }
}

fn succeeds(program: &str, folder: &Path, words: impl IntoIterator<Item: AsRef<OsStr>>) -> bool {
    Command::new(program).args(words).current_dir(folder).status().is_ok_and(|it| it.success())
}

#[test]
fn no_command_is_undone_by_a_power_cut() {
    let home = tempfile::tempdir().unwrap();
    let image = home.path().join("image");
    File::create(&image).unwrap().set_len(32 << 20).unwrap();
    succeeds("mkfs.ext4", home.path(), ["-q", "image"]);
    let Some(disk) = Disk::mount(image) else {
        return eprintln!("skipped: it needs root, mkfs.ext4 and a loop device");
    };
    let (dir, cluster) = start(&["--workers", "1", "--partitions", "4"]);
    let (client, mut undone) = (Client::of(&cluster, 0), Vec::new());
    for command in [
        "credentials --dir new/credentials",
        "credentials --dir new/credentials --renew",
        "token add shop --admin --credentials new/credentials",
        "token revoke shop --credentials new/credentials",
        "export --dir DIR --entity wallet --to wallets",
        "backup --dir DIR --to some/backups",
        "backup --dir DIR --to some/backups --keep 1",
        "restore --from some/backups --dir a/restored/cluster",
    ] {
        client.commit(command, "wallet/ada/deposit", r#"{"amount": 1}"#);
        let words = command.split(' ').map(|it| if it == "DIR" { dir.path() } else { it.as_ref() });
        assert!(succeeds(*LARKSPUR, &disk.path, words), "{command}");
        if disk.files_after_a_power_cut() != disk.files() {
            undone.push(command);
        }
    }
    assert!(undone.is_empty(), "{undone:#?}");
}
