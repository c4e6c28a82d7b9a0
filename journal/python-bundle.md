# A Python version is the hash of a bundle

**The problem.** Commit cd38d0cb decided what belonged in a version by following names through the source, from each entity type to the statements that read a file or a variable.
Eight rounds of checks each found another way for a value to reach a function unseen, or for a log level to get in ([W5](bugs/W5.md)). Whether a file existed was not covered at all ([W36](bugs/W36.md)), so one version charged a fee on 71 keys and none on 29 ([W43](bugs/W43.md)).

**The rule now.** Loading reads through a bundle, which takes in what it lacks and is then sealed. The version is its hash, and the sealed bundle is the copy that nodes start from. Nothing asks whether a value can reach a function.
What may differ between nodes is named: by the application in `pyproject.toml`, or by a short list of defaults. An undeclared variable is an error.

## Options for the files

The first three were reasoned through against the known traps, and not built.

| option | why not |
|---|---|
| Hash and copy the whole folder, less a list of exclusions | `epochwright openapi app.py > api.json`, or a backup beside the application, would change the version. An `app.py` in a home folder would copy that folder. |
| Only modules and declared files, unpacked in a private folder | Every program that reads a data file would break, and `exists()` and `glob` would break silently. Its logs would land in the private folder. Something must clean up after `kill -9`. |
| The same, copying a file in when it is first asked for | Absolute paths escape it, and the logs and the cleaning remain. |
| **Answer `open`, `stat` and listings from the bundle** | Chosen. Paths, tracebacks and logs stay where they were, and a file that is never asked about costs nothing. A C extension gets past it. |

This resembles the second attempt in W36, which failed because a program that looks after its logs makes the same calls as one that looks for a flag. No rule can tell those apart by the calls, so this one goes by name.
Logs, locks and editors' backups are per node by default. A load that changes what it has asked about is refused at its first start, where the old attempt failed at a later recovery.
What remains is by design: an application that lists its own folder has the names in it in its version.

## Options for the variables

Hiding an undeclared variable is sound, but `os.getenv("FEE", "5")` would then silently charge the default. Taking in every variable that is read would put a log level or a pod's name in the version, and the cluster would not form.
So reading one is an error, but only if it is set. One that is not set looks the same on every node that starts, and most programs need no declaration until they are deployed.
Errors are collected and loading goes on, so no `except` hides one, and the user gets them all at once.

A listing of the environment does not show which names are wanted. It sees only the declared ones, and is an error until there is a `settings` list.

At first, a name that was then left out of the list silently got its default. An independent check counted that as a wrong answer, since the same program had read the variable under cd38d0cb.
It applied to `pydantic-settings`, also inside a function, to `${NAME}` in a `.env` file, and to `os.environ.copy()`. Only the last option was built.

| option | verdict |
|---|---|
| Every variable that is set must be declared | Kubernetes sets dozens, so everyone would write `*`. |
| Patch `pydantic-settings` | It leaves the other libraries, and a plain copy. |
| **List decoys for the undeclared names** | Chosen. A decoy reports when it equals a name, or matches a part of one. It has no true value, and the load that counts is a second one without decoys. |

A regular expression gets past a decoy, and finds only the declared variables. Inside a function only libraries are shown decoys.

## What failed

- **Every module in the folder.** That needs no look at the code, and was built first. Two tests of upgrades keep several versions side by side, and adding the second file changed the version of the first. A scratch script would do the same to a worker.
  The bundle now follows `import` instructions in the compiled code, and takes whole packages. Soundness does not rest on that search, since a module that it misses cannot be imported on any node.
- **Taking the runtime for the application.** Installed in place, its own modules lay outside `site-packages` and entered the bundle. They compute imports, which brought back every module in the folder.
- **Refusing by each worker's own environment.** A call whose library read an undeclared variable aborted, and then committed in the replay of a worker that had no environment. The copy now has the names of the undeclared variables.
- **Refusing every subprocess and every listing of the environment.** Of 19 ordinary setups, three were refused: `sentry_sdk.init()` runs `git`, `httpx.Client()` looks for proxies, and `shutil.copy` looks at its target in a new temporary folder. All 19 now load without a declaration, and keep their version at a second start.

## Costs

A comment now changes the version. The exception for it needed a guess at whether code could see its own text.
An installed package is only known to be the application's once its entity types are seen, so such an application loads twice when it starts from its files.

## IO in functions

The guard used to raise at any read, which left `pytz` with an empty table for good ([W41](bugs/W41.md)). Now a library's files may be read by anyone. If a library reads anything else, the call is marked as aborted and the read goes ahead.
The other choice, to raise, stops a library from keeping what it read, but can break it. A kept value is at least a true one. Writing, sockets, threads and processes still raise, since a charge must not be sent by a call that aborts.
Seventeen first uses of libraries all committed on a new cluster, among them `phonenumbers`, `pycountry`, `holidays`, `jsonschema`, `numpy` and `pendulum`.
The guard on `os.getpid()` and its kin is gone, because allowing them in log lines took a parse of the source. The test kit's other processes notice a process ID in a result.
That made a test weaker, so the independent check added `test_a_result_from_the_machine_outlasts_every_worker`, which kills the workers that made such results.
