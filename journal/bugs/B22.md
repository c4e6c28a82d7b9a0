# B22: Python as teams run it

Four faults had one cause: the package had only been tried with one interpreter, plain threads, a flat folder and `logging`.

## `Client()` hung under gevent

**Cause.** The client's thread waited for answers in native code. Under gevent that thread is a greenlet, so its wait stopped all the others.

| option | result |
|---|---|
| Detect gevent, and start a real thread | Not built. Each such library needs its own code, and a real thread cannot safely complete a future that has patched locks. |
| Make a descriptor readable, and wait with `selectors` | It worked under gevent and eventlet, but still hung after `patch_all(select=False)`. |
| **The same, but wait by peeking at it as a socket** | Chosen. Whoever patches threads also patches sockets. |

A greenlet survives `fork`, as a thread does not, so it checks its process ID before it takes a wakeup.

## Nodes did not start without `os.memfd_create`

conda-forge's builds lack it. The native half now makes the call, on every Python.

## An application in a package could not import relatively

A file whose folder has an `__init__.py` is now loaded under its full name, such as `shop.app`. The first fix had two faults.
It also left that folder first on the path, where a package's `calendar.py` or `celery.py` hid the library of that name. And a neighbour's `import app`, which used to work, defined every entity type twice.
The folder now comes last, and `app` is another name for `shop.app`.

## A line logged with structlog or loguru aborted the call

Both read the clock. They are now exempt from the guard, as `logging` is, and a worker diverts its streams before they can keep the original ones.
At first any frame of theirs exempted all that ran under it, so a function with `@logger.catch` committed `time.time()`. A decorator's wrapper no longer counts.

**Tests.** `test_client_processes.py`, `test_bundle.py` and `test_libraries.py`, in `python/tests`. They also passed on conda-forge's Python 3.14, as did 500 requests through `gunicorn -k gevent`.
