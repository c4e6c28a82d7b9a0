"""K7: an older copy of a topic lacks one event. The next append is stored in its place, and its worker dies before the answer. Readers should still be told of the loss.
With --control, the worker gets its answer."""
import contextlib, glob, os, shutil, socket, sys, threading
from by_hand import *

CONTROL = "--control" in sys.argv

def relay(listener: socket.socket, log: str) -> None:
    """Passes connections on to the log, but not the answer to the event of the entity `filling`."""
    def copy(source: socket.socket, sink: socket.socket, asked: bytearray, is_answer: bool) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if not is_answer:
                    asked += data if b"news" in (asked + data[:100])[:100] else data[:max(0, 100 - len(asked))]
                elif b"news" in asked[:100] and b'"filling"' in asked and not CONTROL:
                    continue
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)
    while True:
        worker, asked = listener.accept()[0], bytearray()
        try:
            server = socket.create_connection(("127.0.0.1", int(log.split(":")[1])))
        except OSError:
            worker.close()
            continue
        for ends in (worker, server, asked, False), (server, worker, asked, True):
            threading.Thread(target=copy, args=ends, daemon=True).start()

with Nodes(python_app(os.path.dirname(__file__) + "/engine_app.py")) as c:
    def emit(key: str) -> None:
        c.insist("clock", key, "announce", {"topic": "news"})["outcome"] == "committed" or could_not_run("a call did not commit")

    def read() -> tuple[int, bytes]:
        return c.http("GET", "/v1/events/news?follow=false")

    def is_stored(text: bytes) -> bool:
        return any(text in open(it, "rb").read() for it in glob.glob(f"{topic}/**", recursive=True) if os.path.isfile(it))

    c.begin(1)
    topic, direct = f"{c.dir}/log-0/topics/news", c.nodes["worker-0"]["command"]
    log, listener = direct[direct.index("--log") + 1].split("/")[-1], socket.create_server(("127.0.0.1", c.port + 200))
    threading.Thread(target=relay, args=(listener, log), daemon=True).start()
    c.nodes["worker-0"]["command"] = [it.replace(log, f"127.0.0.1:{c.port + 200}") for it in direct]
    kill(c.nodes["worker-0"]["pid"])
    c.run("worker-0")
    emit("kept")
    until(lambda: b'"kept"' in read()[1], "the first event was not served")
    shutil.copytree(topic, f"{c.dir}/older")
    emit("lost")
    until(lambda: b'"lost"' in read()[1], "the second event was not served")
    time.sleep(2)

    kill(c.nodes["log-0"]["pid"])
    time.sleep(0.5)
    shutil.rmtree(topic)
    shutil.rmtree(f"{c.dir}/log-0/topic-ends")
    os.rename(f"{c.dir}/older", topic)
    c.run("log-0")
    emit("filling")
    until(lambda: is_stored(b'"filling"'), "the third event was not stored")
    time.sleep(2 if CONTROL else 0.2)
    kill(c.nodes["worker-0"]["pid"])
    c.nodes["worker-0"]["command"] = direct
    c.run("worker-0")
    emit("later")
    until(lambda: (reply := read())[0] == 200 or b"accept-loss" in reply[1], "the topic was not served")
    status, body = read()
    verdict(status != 200, f"a reader got {status}, with the events of {[json.loads(it).get('key') for it in body.splitlines()]}")
