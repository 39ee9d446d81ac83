"""Enough of WireGuard to ask whether a node answers a key, and whether a disk holds one.

It follows the WireGuard paper, RFC 7748 and RFC 8439. It is not constant-time: the keys are those
of a test cluster.
"""

import asyncio
import hashlib
import hmac
import os
import socket
import struct
import time
from base64 import b64decode, b64encode
from contextlib import suppress
from pathlib import Path

KEY_SIZE = 32
FIELD_PRIME = 2**255 - 19
BASE_POINT = (9).to_bytes(KEY_SIZE, "little")
# A random key has fewer distinct bytes than this with a probability below 1e-6.
MIN_DISTINCT_BYTE_COUNT = 21
INITIATION_COUNT = 4
RESPONSE_TIMEOUT_SECONDS = 0.4
CHACHA_QUARTER_ROUNDS = (
    *((0, 4, 8, 12), (1, 5, 9, 13), (2, 6, 10, 14), (3, 7, 11, 15)),
    *((0, 5, 10, 15), (1, 6, 11, 12), (2, 7, 8, 13), (3, 4, 9, 14)),
)


def multiply_point(private_key: bytes, point: bytes = BASE_POINT) -> bytes:
    """X25519. With the default `point`, the result is the public key."""
    scalar = int.from_bytes(private_key, "little") & (2**254 - 8) | 2**254
    u = int.from_bytes(point, "little") % 2**255
    ladder = [(1, 0), (u, 1)]
    for index in reversed(range(255)):
        bit = scalar >> index & 1
        (x, z), (other_x, other_z) = ladder[bit], ladder[1 - bit]
        plus, minus = (x + z) ** 2 % FIELD_PRIME, (x - z) ** 2 % FIELD_PRIME
        left, right = (other_x - other_z) * (x + z), (other_x + other_z) * (x - z)
        doubled_z = (plus - minus) * (plus + 121665 * (plus - minus))
        ladder[bit] = plus * minus % FIELD_PRIME, doubled_z % FIELD_PRIME
        ladder[1 - bit] = (left + right) ** 2 % FIELD_PRIME, u * (left - right) ** 2 % FIELD_PRIME
    x, z = ladder[0]
    return (x * pow(z, FIELD_PRIME - 2, FIELD_PRIME) % FIELD_PRIME).to_bytes(KEY_SIZE, "little")


def find_private_keys(directory: Path, public_keys: set[str]) -> dict[str, bytes]:
    """Tries the bytes at every offset of every file, so it assumes nothing about their format."""
    candidates: set[bytes] = set()
    for path in filter(Path.is_file, directory.rglob("*")):
        for chunk in path.read_bytes().split(bytes(8)):
            # A key can start or end with a zero, which the split may have removed.
            padded = bytes(2) + chunk + bytes(2)
            candidates.update(padded[i : i + KEY_SIZE] for i in range(len(padded) - KEY_SIZE + 1))
    random_candidates = (key for key in candidates if len(set(key)) >= MIN_DISTINCT_BYTE_COUNT)
    pairs = ((b64encode(multiply_point(key)).decode(), key) for key in random_candidates)
    return {public_key: key for public_key, key in pairs if public_key in public_keys}


def _compute_chacha_block(key: bytes, counter: int) -> bytes:
    """Returns a block of the key stream for the nonce 0."""
    initial = [*struct.unpack("<12I", b"expand 32-byte k" + key), counter, 0, 0, 0]
    state = list(initial)
    for a, b, c, d in CHACHA_QUARTER_ROUNDS * 10:
        for total, addend, target, shift in (
            (a, b, d, 16),
            (c, d, b, 12),
            (a, b, d, 8),
            (c, d, b, 7),
        ):
            state[total] = (state[total] + state[addend]) % 2**32
            mixed = state[target] ^ state[total]
            state[target] = (mixed << shift | mixed >> 32 - shift) % 2**32
    return struct.pack("<16I", *((x + y) % 2**32 for x, y in zip(state, initial, strict=True)))


def _encrypt_field(key: bytes, plaintext: bytes, transcript_hash: bytes) -> bytes:
    """ChaCha20-Poly1305 with the nonce 0, for at most 64 bytes."""
    ciphertext = bytes(
        x ^ y for x, y in zip(plaintext, _compute_chacha_block(key, 1), strict=False)
    )
    message = transcript_hash + ciphertext + bytes(-len(ciphertext) % 16)
    message += struct.pack("<QQ", len(transcript_hash), len(ciphertext))
    block = _compute_chacha_block(key, 0)
    multiplier = int.from_bytes(block[:16], "little") & 0x0FFFFFFC0FFFFFFC0FFFFFFC0FFFFFFF
    total = 0
    for offset in range(0, len(message), 16):
        total += int.from_bytes(message[offset : offset + 16], "little") + 2**128
        total = total * multiplier % (2**130 - 5)
    tag = (total + int.from_bytes(block[16:32], "little")) % 2**128
    return ciphertext + tag.to_bytes(16, "little")


def _compute_hash(data: bytes) -> bytes:
    return hashlib.blake2s(data).digest()


def _derive_keys(chaining_key: bytes, material: bytes) -> tuple[bytes, bytes]:
    secret = hmac.digest(chaining_key, material, "blake2s")
    first = hmac.digest(secret, b"\x01", "blake2s")
    return first, hmac.digest(secret, first + b"\x02", "blake2s")


def build_initiation(private_key: bytes, responder_key: bytes, sender_index: bytes) -> bytes:
    ephemeral = os.urandom(KEY_SIZE)
    body = multiply_point(ephemeral)
    chaining_key = _compute_hash(b"Noise_IKpsk2_25519_ChaChaPoly_BLAKE2s")
    transcript_hash = chaining_key
    for part in b"WireGuard v1 zx2c4 Jason@zx2c4.com", responder_key, body:
        transcript_hash = _compute_hash(transcript_hash + part)
    chaining_key, _ = _derive_keys(chaining_key, body)
    seconds, nanoseconds = divmod(time.time_ns(), 10**9)
    timestamp = struct.pack("!QI", 2**62 + 37 + seconds, nanoseconds)
    for secret, plaintext in (ephemeral, multiply_point(private_key)), (private_key, timestamp):
        chaining_key, key = _derive_keys(chaining_key, multiply_point(secret, responder_key))
        field = _encrypt_field(key, plaintext, transcript_hash)
        transcript_hash, body = _compute_hash(transcript_hash + field), body + field
    message = b"\x01\x00\x00\x00" + sender_index + body
    mac_key = _compute_hash(b"mac1----" + responder_key)
    return message + hashlib.blake2s(message, key=mac_key, digest_size=16).digest() + bytes(16)


async def is_handshake_answered(private_key: bytes, responder_key: str, listen: str) -> bool:
    """Whether the agent at `listen` responds to an initiation. The handshake is never completed."""
    host, port = listen.rsplit(":", 1)
    loop, sender_index = asyncio.get_running_loop(), os.urandom(4)
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.setblocking(False)
        client.connect((host, int(port)))
        for _ in range(INITIATION_COUNT):
            client.send(build_initiation(private_key, b64decode(responder_key), sender_index))
            with suppress(TimeoutError):
                async with asyncio.timeout(RESPONSE_TIMEOUT_SECONDS):
                    while True:
                        response = await loop.sock_recv(client, 2048)
                        if response[0] == 2 and response[8:12] == sender_index:
                            return True
    return False
