//! The hash of this process's executable, from which an application's version is made.
//!
//! It covers the sections that are loaded: code, constants, and the first values of variables. So it
//! follows whatever changed the program, be that source, a dependency, a feature, a build script or the
//! compiler. It leaves out symbols and debug information, so `strip` does not change it.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::path::Path;
use std::sync::LazyLock;

use elf::ElfStream;
use elf::abi::{SHF_ALLOC, SHT_DYNSYM, SHT_NOBITS, SHT_NOTE};
use elf::endian::AnyEndian;
use elf::section::SectionHeader;

/// `/proc/self/exe` is the file that was started, even if another has taken its path since.
pub(crate) static HASH: LazyLock<blake3::Hash> = LazyLock::new(|| {
    hash(Path::new("/proc/self/exe"))
        .expect("a version is the hash of the program, so /proc/self/exe must be readable")
});

/// BLAKE3's core is assembly, so it is also quick in a build without optimization.
fn hash(executable: &Path) -> io::Result<blake3::Hash> {
    let mut file = File::open(executable)?;
    let elf = ElfStream::<AnyEndian, _>::open_stream(&file).map_err(io::Error::other)?;
    let sections = elf.section_headers().iter().filter(|section| counts(section));
    let mut parts = Vec::from_iter(sections.map(|section| (section.sh_offset, section.sh_size)));
    if parts.is_empty() {
        // A packed executable has no table of sections, and counts whole.
        parts.push((0, u64::MAX));
    }
    let mut hasher = blake3::Hasher::new();
    for (offset, length) in parts {
        file.seek(SeekFrom::Start(offset))?;
        hasher.update_reader((&file).take(length))?;
    }
    Ok(hasher.finalize())
}

/// A note holds the build ID, which follows the debug information. `strip` renumbers the sections that
/// dynamic symbols refer to.
fn counts(section: &SectionHeader) -> bool {
    section.sh_flags & u64::from(SHF_ALLOC) != 0
        && ![SHT_NOBITS, SHT_NOTE, SHT_DYNSYM].contains(&section.sh_type)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;
    use std::process::Command;

    use super::*;

    #[test]
    fn follows_code_and_data_but_not_symbols() {
        let folder = tempfile::tempdir().unwrap();
        let (own, copy) = (std::env::current_exe().unwrap(), folder.path().join("stripped"));
        assert!(Command::new("strip").arg(&own).arg("-o").arg(&copy).status().unwrap().success());
        assert!(copy.metadata().unwrap().len() < own.metadata().unwrap().len());
        assert_eq!(hash(&copy).unwrap(), *HASH);

        let file = File::options().read(true).write(true).open(&copy).unwrap();
        let mut elf = ElfStream::<AnyEndian, _>::open_stream(&file).unwrap();
        for name in [".text", ".rodata", ".data", ".data.rel.ro", ".rela.dyn"] {
            let section = *elf.section_header_by_name(name).unwrap().unwrap();
            let (before, last) = (hash(&copy).unwrap(), section.sh_offset + section.sh_size - 1);
            let mut byte = [0];
            file.read_exact_at(&mut byte, last).unwrap();
            file.write_all_at(&[!byte[0]], last).unwrap();
            assert_ne!(hash(&copy).unwrap(), before, "{name}");
        }
    }
}
