"""H1: nobody reads the output of eight workers any more, and their pipes have different amounts of room. Then another worker crashes.

Each recovery logs a few lines, and so blocks one more worker. Commits must resume within 30 s of the crash.
"""
import fcntl
from by_hand import *

PIPE, BYTES_PER_RECOVERY = 4096, 282

with Nodes(LARKSPUR) as c:
    c.begin(10, "--partitions", "16")
    pipes = {f"worker-{n}": os.pipe() for n in range(1, 9)}
    for reader, writer in pipes.values():
        os.set_blocking(reader, False)
    c.replace({name: writer for name, (_, writer) in pipes.items()})
    client = Client(c)
    time.sleep(4)
    for n, (reader, writer) in enumerate(pipes.values()):
        os.read(reader, 1 << 16)
        fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, PIPE)
        os.write(writer, b"." * (PIPE - int((n + 0.3) * BYTES_PER_RECOVERY)))
    kill(c.nodes["worker-9"]["pid"])
    pause = client.longest_pause(40)
    verdict(pause <= 30, f"no commit for {pause:.0f} s, and the workers are {c.members()}")
