"""Reaches the bucket that `s3.sh` has made, as its owner's other tools would."""

import base64
import hmac
import os
import re
import urllib.request
from email.utils import formatdate


def request(method: str, name: str, body: bytes | None = None) -> bytes:
    date, kind, path = formatdate(usegmt=True), "application/octet-stream", f"/cold/{name}"
    signature = base64.b64encode(hmac.digest(b"secret", f"{method}\n\n{kind}\n{date}\n{path}".encode(), "sha1")).decode()
    headers = {"Date": date, "Content-Type": kind, "Authorization": f"AWS key:{signature}"}
    with urllib.request.urlopen(urllib.request.Request(os.environ["S3"] + path, body, headers, method=method)) as answer:
        return answer.read()


def names() -> set[str]:
    return set(re.findall("<Key>(.*?)</Key>", request("GET", "").decode()))
