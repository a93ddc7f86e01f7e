#!/usr/bin/env python3
"""Add a service as an application, over plain HTTPS and JSON, and wait until it carries traffic.

    cairnctl credentials reader.pem --json > cluster.json
    provision.py cluster.json application.key NAME PREFIX FROM TO [TO_MAC]

FROM and TO are each SWITCH, SWITCH:PORT or SWITCH:PORT@VLAN. An IP service that ends at a port needs TO_MAC, the address of the host or router there.
Run the first command again whenever the controllers change.
It needs the package cryptography. It believes only what f+1 controllers say alike, so f liars cannot mislead it.
"""

import asyncio
import base64
import collections
import contextlib
import hashlib
import json
import pathlib
import re
import secrets
import ssl
import sys
import time
import urllib.parse

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat


def b64(data):
    return base64.b64encode(data).decode()


def varint(n):
    return bytes([n]) if n < 0x80 else bytes([n & 0x7F | 0x80]) + varint(n >> 7)


def encode(*fields):
    """Encode a message of application.proto, given its fields from number 1 on. None leaves one out."""
    out = b""
    for number, value in enumerate(fields, 1):
        if isinstance(value, int):
            out += varint(number << 3) + varint(value)
        elif value is not None:
            data = value.encode() if isinstance(value, str) else value
            out += varint(number << 3 | 2) + varint(len(data)) + data
    return out


class NoAnswer(Exception):
    """A call has failed. That says nothing of a write, which some controller may have taken."""


class Cluster:
    def __init__(self, path):
        credentials = json.loads(pathlib.Path(path).read_text())
        self.controllers = credentials["controllers"]
        self.f = (len(self.controllers) - 1) // 3
        self.tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self.tls.check_hostname, self.tls.verify_mode = False, ssl.CERT_NONE  # Each key is pinned instead.
        self.tls.load_cert_chain(credentials["file"])
        self.newest = 0

    async def call(self, controller, method, request):
        """Return an answer as text, which is the same for all that say the same. Anything may be raised, as a liar may send anything."""
        url, body = urllib.parse.urlsplit(controller["url"]), json.dumps(request)
        reader, writer = await asyncio.open_connection(url.hostname, url.port, ssl=self.tls)
        try:
            key = x509.load_der_x509_certificate(writer.get_extra_info("ssl_object").getpeercert(True)).public_key()
            pin = hashlib.sha256(key.public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)).digest()
            if controller["pin"] != "sha256//" + b64(pin):
                raise ConnectionError(f"{url.netloc} does not have the key of {controller['name']}")
            writer.write(f"POST /cairn.v1.ViewService/{method} HTTP/1.0\r\nHost: {url.netloc}\r\n"
                         f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
            response = bytearray()
            while part := await reader.read((1 << 20) - len(response)):
                response += part
        finally:
            writer.transport.abort()
        head, _, body = response.partition(b"\r\n\r\n")
        answer = json.loads(body) if head.split()[1] == b"200" else {"error": json.loads(body)["code"]}
        return json.dumps({k: v for k, v in answer.items() if k not in ("asOf", "receipt", "nextNumber")}, sort_keys=True)

    def ask(self, method, request, decide):
        """Give each controller's answer to decide, until that returns something or 10 s have passed. The other calls are then cancelled."""
        async def hear(controller):
            with contextlib.suppress(Exception):
                return decide(await self.call(controller, method, request))

        async def gather():
            with contextlib.suppress(asyncio.TimeoutError):
                for call in asyncio.as_completed([hear(c) for c in self.controllers], timeout=10):
                    if (decision := await call) is not None:
                        return decision
        return asyncio.run(gather())

    def version(self):
        """Return a saved version, or None: an honest controller has called it or a later one fresh. It is never older than before."""
        versions = []

        def middle(text):
            status = json.loads(text)
            if not status.get("stale"):
                versions.append(int(status["version"]))
            if len(versions) > 2 * self.f:
                self.newest = max(self.newest, sorted(versions)[self.f])
                return self.newest
        return self.ask("Status", {}, middle)

    def agreed(self, method, request):
        """Return the answer that f+1 give. Every call is safe to repeat, a write too."""
        votes = collections.Counter()

        def common(text):
            votes[text] += 1
            if votes[text] > self.f and json.loads(text).get("error") in (None, "not_found", "permission_denied", "invalid_argument"):
                return json.loads(text)
        for _ in range(30):
            votes.clear()
            at = {} if method == "Write" else {"version": self.version()}
            answer = None if None in at.values() else self.ask(method, request | at, common)
            if answer is None:
                time.sleep(1)
            elif "error" in answer:
                raise NoAnswer(f"the controllers answered {method} with {answer['error']}")
            else:
                return answer
        raise NoAnswer(f"too few controllers answered {method} alike; if some were replaced, run `cairnctl credentials` again")


def await_saved(cluster, application, number):
    """Return once a saved version has taken the number. A version that is only certified may be on one disk."""
    for _ in range(300):
        if int(cluster.agreed("Application", {"name": application})["application"]["nextNumber"]) > number:
            return
        time.sleep(0.1)
    raise NoAnswer("no saved version has it yet")


def write(cluster, key, operation):
    """Save one operation, and return the application's name and the write's number."""
    public = base64.urlsafe_b64encode(key.public_key().public_bytes(Encoding.Raw, PublicFormat.Raw)).decode().rstrip("=")
    while True:
        app = cluster.agreed("Application", {"name": "application:" + public})["application"]
        number = int(app["nextNumber"])
        body = encode(app["name"], app["generation"], number, operation, secrets.randbits(64))
        signature = key.sign(b"cairn/1 write\0" + base64.b64decode(app["cluster"]) + hashlib.sha256(body).digest())
        try:
            outcome = cluster.agreed("Write", {"write": b64(body), "signature": b64(signature)})
            await_saved(cluster, app["name"], number)
        except NoAnswer as trouble:
            sys.exit(f"the write may or may not be saved: {trouble}")
        if outcome.get("result") == "WRITE_RESULT_APPLIED":
            return app["name"], number
        if not outcome.get("superseded"):  # That is, by another process with this key.
            sys.exit("refused: " + outcome["reason"])


def service_end(text: str) -> bytes:
    """Encode SWITCH[:PORT[@VLAN]] as a ServiceEnd."""
    end = re.fullmatch(r"([^:@]+)(?::([^@]+)(?:@([1-9][0-9]{0,3}))?)?", text)
    if not end:
        sys.exit(f"{text!r} is not SWITCH, SWITCH:PORT or SWITCH:PORT@VLAN")
    switch, port, vlan = end.groups()
    return encode(switch, port, vlan and int(vlan))


def main(credentials, key_path, name, prefix, first, last, to_mac=None):
    put = encode(encode(name, prefix, service_end(first), service_end(last), None, to_mac))
    cluster = Cluster(credentials)
    seed = pathlib.Path(key_path).read_text().strip().removeprefix("secret-application:")
    key = Ed25519PrivateKey.from_private_bytes(base64.urlsafe_b64decode(seed + "="))
    application, number = write(cluster, key, put)
    print(f"{name} is saved", flush=True)

    def read():
        return cluster.agreed("Services", {"application": application, "name": name})["status"]["listed"][0]

    revision = int(read()["revision"])  # A put that changes nothing keeps the old one.
    print(f"{name} has revision {revision}" if revision <= number else f"another write has changed {name} since", flush=True)
    told, deadline = None, time.monotonic() + 60
    while time.monotonic() < deadline:
        service = read()
        if service["state"] not in ("down", "breach", "unknown"):
            print(f"{name} is carrying traffic")
            return
        if told != service["why"]:
            told = service["why"]
            print(f"{name} is down: {told}", flush=True)
        time.sleep(0.1)
    sys.exit(f"{name} stays saved, and will carry traffic once it can")


if __name__ == "__main__":
    if len(sys.argv) not in (7, 8):
        sys.exit(__doc__)
    try:
        main(*sys.argv[1:])
    except NoAnswer as trouble:
        sys.exit(str(trouble))
