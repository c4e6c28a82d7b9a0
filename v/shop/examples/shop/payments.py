"""The shop's calls to its card provider, whose address the runners find in `PROVIDER_URL`."""

import asyncio
import json
import os
from datetime import timedelta
from urllib.parse import urlsplit

from epochwright import Attempt, Refused, TryLater, action

TIMEOUT = timedelta(seconds=float(os.environ.get("PROVIDER_TIMEOUT", 5)))
#: A runner's open connections to the provider.
idle: list[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = []


@action(attempts=4, concurrency=10_000, timeout=TIMEOUT)
async def charge(attempt: Attempt, card: str, cents: int) -> str:
    """Returns the charge's ID, which is its idempotency key."""
    await post("charges", attempt.id, card=card, cents=cents)
    return attempt.id


@action(attempts=100, concurrency=1000, timeout=TIMEOUT, backoff=timedelta(milliseconds=50))
async def refund(attempt: Attempt, charge: str) -> None:
    """If there is no such charge yet, the provider refuses it from now on."""
    await post("refunds", attempt.id, charge=charge)


async def post(path: str, idempotency_key: str, **fields: object) -> None:
    """This stands in for the provider's own library."""
    url, body = urlsplit(os.environ["PROVIDER_URL"]), json.dumps(fields)
    reader, writer = idle.pop() if idle else await asyncio.open_connection(url.hostname, url.port)
    try:
        headers = f"Idempotency-Key: {idempotency_key}\r\nContent-Length: {len(body)}"
        writer.write(f"POST /{path} HTTP/1.1\r\n{headers}\r\n\r\n{body}".encode())
        status = (await reader.readuntil(b"\r\n\r\n")).split()[1]
    except BaseException:
        writer.close()
        raise
    idle.append((reader, writer))
    if status == b"402":
        raise Refused("declined")
    if status == b"429":
        raise TryLater("the provider is busy")
    if status != b"200":
        raise ConnectionError(f"the provider answered {status.decode()}")
