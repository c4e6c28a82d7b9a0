"""A mock OpenID Connect issuer, for trying things out. It signs in anyone under any name.

It needs `pip install pyjwt[crypto]`, listens only on loopback, and prints its URL.
"""

import argparse
import base64
import contextlib
import hashlib
import json
import secrets
import threading
import time
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any
from urllib.parse import parse_qsl, urlencode, urlsplit

import jwt
from cryptography.hazmat.primitives.asymmetric import rsa
from jwt.algorithms import RSAAlgorithm

FORM = """<!doctype html><title>Sign in</title>
<form method="post"><label>Name <input name="name" required></label> <button>Continue</button>"""


class Issuer(ThreadingHTTPServer):
    def __init__(self, audience: str, port: int = 0) -> None:
        super().__init__(("127.0.0.1", port), Handler)
        self.url, self.audience = f"http://127.0.0.1:{self.server_port}", audience
        self.key = rsa.generate_private_key(public_exponent=65537, key_size=2048)
        self.signer = jwt.PyJWK(RSAAlgorithm.to_jwk(self.key, as_dict=True), "RS256")
        self.key_id = secrets.token_hex(4)
        #: In seconds, of the token that a sign-in gives. A renewed one lasts an hour.
        self.first_lifetime = 3600
        #: By code or refresh token: the user, and the challenge that a code must meet.
        self.grants: dict[str, tuple[str, str | None]] = {}

    def token(self, subject: str, lifetime: int = 3600, **more: Any) -> str:
        claims = {"iss": self.url, "aud": self.audience, "sub": subject}
        timed = claims | {"exp": int(time.time()) + lifetime} | more
        return jwt.encode(timed, self.signer, "RS256", {"kid": self.key_id})

    def options(self) -> list[str]:
        """For `up`."""
        return [f"--oidc-issuer={self.url}", f"--oidc-audience={self.audience}"]

    def grant(self, subject: str, challenge: str | None = None) -> str:
        self.grants[code := secrets.token_hex()] = subject, challenge
        return code

    def exchange(self, form: dict[str, str]) -> dict[str, Any] | None:
        code = form.get("code") or form.get("refresh_token", "")
        subject, challenge = self.grants.pop(code, ("", None))
        digest = hashlib.sha256(form.get("code_verifier", "").encode()).digest()
        proof = base64.urlsafe_b64encode(digest).decode().rstrip("=")
        if not subject or challenge not in (None, proof):
            return None
        return {
            "token_type": "Bearer",
            "access_token": self.token(subject, self.first_lifetime if challenge else 3600),
            "id_token": self.token(subject, aud=form.get("client_id")),
            "refresh_token": self.grant(subject),
        }


class Handler(BaseHTTPRequestHandler):
    server: Issuer

    def do_GET(self) -> None:
        issuer, path = self.server, urlsplit(self.path).path
        if path == "/.well-known/openid-configuration":
            paths = {"jwks_uri": "keys", "authorization_endpoint": "in", "token_endpoint": "token"}
            urls = {name: f"{issuer.url}/{it}" for name, it in paths.items()}
            self.answer(200, json.dumps({"issuer": issuer.url} | urls))
        elif path == "/keys":
            key = RSAAlgorithm.to_jwk(issuer.key.public_key(), as_dict=True)
            self.answer(200, json.dumps({"keys": [key | {"kid": issuer.key_id}]}))
        else:
            self.answer(200 if path == "/in" else 404, FORM, "text/html")

    def do_POST(self) -> None:
        url = urlsplit(self.path)
        form = dict(parse_qsl(self.rfile.read(int(self.headers["content-length"])).decode()))
        if url.path == "/token":
            tokens = self.server.exchange(form)
            self.answer(200 if tokens else 400, json.dumps(tokens or {"error": "invalid_grant"}))
            return
        asked = dict(parse_qsl(url.query))
        code = self.server.grant(form["name"], asked["code_challenge"])
        query = urlencode({"code": code, "state": asked["state"]})
        self.answer(303, "", Location=f"{asked['redirect_uri']}?{query}")

    def answer(self, status: int, body: str, kind: str = "application/json", **more: str) -> None:
        self.send_response(status)
        headers = {"Content-Type": kind, "Access-Control-Allow-Origin": "*"} | more
        for name, value in headers.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body.encode())

    def log_message(self, format: str, *args: Any) -> None:
        pass


@contextlib.contextmanager
def serving(server: ThreadingHTTPServer) -> Iterator[None]:
    """Runs it on another thread."""
    with server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield
        finally:
            server.shutdown()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--port", type=int, default=9100)
    parser.add_argument("--audience", default="shop")
    args = parser.parse_args()
    with Issuer(args.audience, args.port) as mock:
        print(mock.url, flush=True)
        mock.serve_forever()
