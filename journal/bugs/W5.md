# W5: edited source ran under the old version

**How it showed.** A file was edited before `upgrade`. A function that imported it late ran the new code, and then neither file could recover the cluster. A worker that restarted itself came back as another version, and commits stopped.

**Cause.** Files were read whenever Python got to them.

**Fix.** A process reads the application's files once, and imports them from memory. After loading, a file of the application that is not among them cannot be imported.
A worker keeps the bytes in a memory file that outlasts its own restart. `up` and `upgrade` write them to `DIR/sources`, and the nodes' commands name that copy.

**Test.** `test_a_cluster_keeps_its_code_until_it_is_upgraded` and `test_a_worker_restarts_itself_with_the_code_that_it_had`, in `python/tests/test_sources.py`.

**Cost.** The commands in `cluster.json` have one more word, `--sources=FILE`. A module that is imported in a way that the source does not show, such as through `exec`, is not found unless something else imports it.

**A second fix.** An edited data file changed the behaviour under the old version, and the next recovery stopped. Now the version and the copy have the files that the application reads while it loads (`_data_files.py`),
and the environment variables that its own modules read then (`_environment.py`). The version also has the releases of the libraries that it imports. A function's own code can no longer read the environment.
The tests are at the end of `test_sources.py`, and in `test_io.py`.
An application with any of those gets a new version once, and again whenever one changes. All its nodes need the same libraries and variables. The copy may hold secrets, so only its owner can read it.

**A third fix.** After a crash and an edit, `up` only refused, and its test had accepted that where the bug's script asked for a recovery. Now `up` records which copy ran last, and each that it has started since. If a worker refuses to replay, it recovers with one of those, takes a checkpoint, and starts again with the edited code.
`test_a_crashed_cluster_recovers_after_an_edit_of_a_data_file` asks what the script did, and also that a lost copy gives the refusal. It costs two more starts.

A variable now also counts if the source has a prefix or a suffix of it, or if a library reads it for a settings class of the application (`_environment.py`). `getattr` and `__dict__` no longer bring every setting into the version, unless a module is passed around as an object.
The copy has the working directory, `PYTHONPATH`, a `.env` file and the listings of folders, which are sorted. Data files of one name no longer pass for each other. The tests are at the end of `test_sources.py`.
A loop over an open file aborts. So do `os.getpid` and the like in the application's own code, except inside a statement that prints or logs (`_log_lines.py`). A function that first puts the number in a variable now aborts, although it only logs it.

**A fourth fix.** A Rust application's version did not cover its dependencies, so a changed one was noticed only when a replay differed, and a changed type in one might not be checked at all.
Now `application!` walks `Cargo.lock` from the calling crate (`crates/macros/src/dependencies.rs`). A crate from a path counts by its source, and any other by its name, version, source and checksum, so no machine's path is in the hash.
The walk does not enter Epochwright, or each release would change every version. It also leaves out what only tests use, and for a library what only its binaries name. Larkspur therefore keeps its version.
The test is `covers_just_the_crates_that_functions_may_use`, in that file. An application with other dependencies gets a new version once, and again with each `cargo update` that touches them.
Its unchanged code is still recognized in a checkpoint without shapes ([L6](L6.md)). The application's crate is built again whenever `Cargo.lock` changes.

**A fifth fix.** The members of a class of settings now also count one by one if it has base classes or ordinary methods, as long as those only pick members by name.
A log level that was set through `logging.config` counted if the application had its own `config`, or a variable named like a key of that dictionary, such as `handlers`. Neither is taken for a variable any more.
The tests are `test_a_log_level_is_not_in_the_version_although_its_setup_has_names_that_functions_use`, and the one before it. Such an application gets a new version once.

**A sixth fix.** In Rust, features and included files now count. The macro follows the modules of each crate from a path, from its root (`crates/macros/src/includes.rs`). It hashes what `include!`, `include_str!`, `include_bytes!` and `#[path]` name, the files that `build.rs` names,
and the text of a file that only an earlier edition can split into tokens. It leaves out tests and documentation, whose files a build machine may lack. Each file counts by the name in the source, so no machine's path is in the hash.
The crate's own features are asked with `cfg!`, if the code depends on them. Those of its dependencies count as the manifests ask for them.
The tests are `covers_just_the_files_that_are_built` and `covers_just_the_features_that_functions_may_depend_on`. An application with any of these gets a new version once, and its version under commit d99d4fe still counts as having the same types. Larkspur keeps its version.

**Open at commit cd38d0cb.** A Rust application's version does not cover the compiler, the profile, `env!`, or what a build script finds or writes. They must stay out, or two machines would disagree (`covers_what_a_build_finds_in_its_environment` is expected to fail). A macro cannot expand another, so it misses a file whose name one puts together.
Cargo tells a macro nothing about the features of other crates, and turns on more of them with `--workspace` than with `-p`. So one that only another crate or the command line turns on is missed (`covers_a_feature_that_only_another_crate_turns_on`).
`Cargo.lock` does not say who wants an optional dependency, so another member of the workspace can change the version of the same code (`leaves_out_an_optional_dependency_that_only_another_member_turns_on`). That costs only an upgrade. Both tests are expected to fail. If the crate that calls `application!` is built as a dependency of another workspace, that one's `Cargo.lock` is not seen.
In Python the version leaves out what would differ between healthy nodes: files in the system's folders, variables that a library reads for itself or while a function runs, and the bytes of a library's compiled modules. It also misses the locale, a log level that a result depends on (`test_a_log_level_that_a_result_depends_on_is_in_the_version`), a library's lazy setting that a function only logs while the module loads (an expected failure of `test_what_reaches_a_function_indirectly_is_in_the_version`), and a member of a library's settings that is only used as part of the whole.
It takes in too much where one statement reads several settings, as a class `Config` with an `__init__` does. Then all of them count, and must be the same on every node. It also takes a function's local variable for a global one of the same name, which can bring in a log level. Both are expected failures in `test_sources.py`.
Of a copy or a listing of the whole environment, only the variables that the source names, at least in part, count, since the rest differs at every start. A case of `test_what_reaches_a_function_indirectly_is_in_the_version` shows that, and is expected to fail.
A log record's time and a thread's name are not refused (`test_what_is_meant_for_a_log_cannot_become_a_result`). Nothing stops IO in Rust or in a C extension.
That no longer stops a recovery or changes a reply, since [outputs are recorded](../recorded-outputs.md). `replies_and_state_survive_the_loss_of_one_worker_and_of_all` reads a file and a variable that differ on each worker.
For files that matter only by being there, see [W36](W36.md).

**Attacked.** An independent check tried files that are loaded by path, which were not in the copy. They are now, and a node that starts from the copy reads them from there (`test_a_cluster_keeps_a_file_that_was_loaded_by_its_path`).
A second check ran applications that read `HOSTNAME`, a log level or a password, or open a database for another part of the program. Each got a different version on each node or at each start, so its cluster would not form or recover.
Now only what can reach a function counts (`_influence.py`), and never the machine's own variables. Other files are not copied, unless their path is relative (`test_what_no_function_depends_on_is_not_in_the_version`).
An application that filled a cache had another version at its second start. A process that may have done so now loads it again, which doubles that start (`test_the_start_that_fills_a_cache_has_the_version_of_the_next`).
A third check ran 27 small applications, and found values that reached a function but not the version. They went through a variable that was later replaced or deleted, a `match`, a quoted annotation, a library that was imported twice, or a copy of the environment.
Loading also crashed on a module that replaces itself with an object without a `__dict__`. These are mended, and are cases of `test_what_reaches_a_function_indirectly_is_in_the_version`.
A fourth ran a shop with pydantic-settings, python-dotenv, numpy, Jinja, YAML and plugins through kills, edits, an upgrade and a crash, against plain Python. After the third fix, all 250 replies were the same.
Of 48 small applications, some hid a variable in a template or in a setting of `decimal`, `csv` or `calendar`. Others differed between nodes for `from os import environ`, or for the level of `loguru` or `structlog`. These are mended.
The shop's nodes need the same log level, which is not mended. The slice goes by names alone, and took in its logging setup. And a variable counts if it is in a log line that also calls something.
Importing plugins with `import_module` no longer brings in every other setting.
A fifth killed all nodes during upgrades, at seven moments of the recovery from a copy, and once under `--replicated`. A crash just after an upgrade's workers took over left no record of their copy, so the next edit was refused.
A copy is now recorded before it starts (`test_a_copy_is_recorded_before_it_can_commit_a_call`). Of 25 ordinary uses of libraries in a function, one had begun to abort, `os.getpid()` in `logger.log`, which is mended.
Commit 161bbe7 already gave nodes different versions for an unused member of a class `Config`, or for a `POD_NAME` that is only logged. Under the Helm chart, no such cluster could form.
The members of a class that only holds settings now count one by one (`test_a_member_of_a_class_of_settings_is_in_the_version_only_if_it_may_be_used`). `POD_NAME` and `POD_IP` are left out as `HOSTNAME` is, so nothing notices a result that depends on them.
That check also took a package in an editable install through an edit, a crash and an upgrade, on data of commit 161bbe7. Each reply came from the right code.
A sixth ran 44 small applications against that change, and three hid a setting from the version: through a function that was assigned as a method, through `mro()`, and in a lazy property that a top-level log line read first. These are mended, with the fifth fix.
A seventh ran 20 more against the fifth fix, and none hid a setting. It mended one that had been noted: a lazy property of the application's own that a log line first read inside a function. The record of copies was only read.
An eighth found that this put log levels and passwords into the version of any application that had a `__getattr__`. Now only a statement counts that logs such a member of an object that functions use, along with its callers. All that those read counts, also a log level.
It also found that the fifth fix took every `environ.get` for a call of a plain class's method `get`, with the same effect. Now a method is only reached through its class or an instance. The test of both is `test_nor_is_it_because_of_a_method_of_some_class`.
For Rust, an independent check built a small workspace. Its hash followed a changed dependency, from a path and from a registry, in incremental builds. It stayed the same in another folder, in a release build, with vendoring, with a new lock file, and with an unrelated member changed.
It missed a library whose root is not in `src`, and took a member's leftover `Cargo.lock` for the workspace's. Both are mended, and are in the test.
A later check of that change (commit 2a8e3728) found three more misses: a folder in `src` that is a symbolic link, a binary whose root is outside `src`, and two files that change places. The sixth fix covers them. The last counts only if both declare a public item of one name, so that other applications keep their versions.
In a small workspace, the sixth fix's hash followed a feature, a data file, a `#[path]`, a link and a file of edition 2018 in incremental builds. It stayed the same for an unused feature, and in another folder.
An independent check built a package with odd layouts of modules, a loop of links, missing files behind `cfg`, and very long expressions. It compiled, and had one version in two folders, with and without optimization.
With 70,000 lines in a dependency from a path, the unoptimized macro made the build take 5.0 s, where commit d99d4fe took 2.2 s.
An application with serde's `derive` took over its cluster of commit d99d4fe after a clean stop. After a crash it refused, said why, and took over once the old build had run again.
That feature cannot matter, but it still counts: such applications are the ones whose replay [L27](L27.md) may change, and a refusal is better than a replay that differs.

**Closed for Python.** The search for what can reach a function is deleted. A version is the hash of [a bundle](../python-bundle.md), and variables are declared. Outside it remain what is per node, the network, and what a C extension reads for itself.

**Closed for Rust's version.** The scan of the source is deleted, with its three expected failures. A version is [the hash of the executable](../executable-version.md), so it follows the compiler, the profile, build scripts and every feature. Shared libraries are outside it.
