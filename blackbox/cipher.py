"""The UDP radio's cipher, as far as an insider needs it to authenticate altered datagrams.

A datagram is a version byte, a 12-byte nonce, and a frame under ChaCha20-Poly1305 (RFC 8439). The
key is derived from the hop key with BLAKE3. The standard library has neither.
"""

import struct

HEADER_BYTES = 13
TAG_BYTES = 16
KEY_BYTES = 32
KEY_CONTEXT = b"firemesh 2027-01 UDP radio datagram key"
WORD_MASK = 0xFFFFFFFF
# The columns, and then the diagonals, of a state of 4 by 4 words.
QUARTERS = [
    [4 * row + (column + row * shift) % 4 for row in range(4)]
    for shift in range(2)
    for column in range(4)
]
BLAKE3_IV = bytes.fromhex("67e6096a85ae67bb72f36e3c3af54fa57f520e518c68059babd9831f19cde05b")
BLAKE3_PERMUTATION = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8]
BLAKE3_SINGLE_BLOCK, BLAKE3_CONTEXT, BLAKE3_MATERIAL = 0b1011, 1 << 5, 1 << 6
POLY1305_PRIME = (1 << 130) - 5
POLY1305_CLAMP = 0x0FFFFFFC0FFFFFFC0FFFFFFC0FFFFFFF


def find_key(identity: bytes, datagram: bytes) -> bytes | None:
    """Returns the key of `datagram`, if the file `identity` holds its hop key at any offset."""
    context_key = hash_block(BLAKE3_IV, KEY_CONTEXT, BLAKE3_CONTEXT)
    for offset in range(len(identity) - KEY_BYTES + 1):
        key = hash_block(context_key, identity[offset : offset + KEY_BYTES], BLAKE3_MATERIAL)
        if append_tag(compute_tag_key(key, datagram), datagram[:-TAG_BYTES]) == datagram:
            return key
    return None


def compute_tag_key(key: bytes, datagram: bytes) -> bytes:
    """Returns the Poly1305 key for the nonce of `datagram`."""
    initial = unpack_words(b"expand 32-byte k" + key + bytes(4) + datagram[1:HEADER_BYTES])
    state = list(initial)
    for quarter in QUARTERS * 10:
        mix_words(state, quarter, 0, 16, 12)
        mix_words(state, quarter, 0, 8, 7)
    return struct.pack("<8I", *((state[i] + initial[i]) & WORD_MASK for i in range(8)))


def append_tag(tag_key: bytes, untagged: bytes) -> bytes:
    ciphertext = untagged[HEADER_BYTES:]
    message = untagged[:1].ljust(16, b"\0") + ciphertext + bytes(-len(ciphertext) % 16)
    message += struct.pack("<QQ", 1, len(ciphertext))
    multiplier, total = int.from_bytes(tag_key[:16], "little") & POLY1305_CLAMP, 0
    for offset in range(0, len(message), 16):
        block = int.from_bytes(message[offset : offset + 16], "little") | 1 << 128
        total = (total + block) * multiplier % POLY1305_PRIME
    total += int.from_bytes(tag_key[16:], "little")
    return untagged + total.to_bytes(17, "little")[:TAG_BYTES]


def hash_block(key: bytes, content: bytes, flags: int) -> bytes:
    """Returns the BLAKE3 hash of `content`, which has at most 64 bytes."""
    state = [*unpack_words(key + BLAKE3_IV[:16]), 0, 0, len(content), flags | BLAKE3_SINGLE_BLOCK]
    words = unpack_words(content.ljust(64, b"\0"))
    for _ in range(7):
        for index, quarter in enumerate(QUARTERS):
            # BLAKE3 rotates to the right, by 16, 12, 8 and 7 bits.
            mix_words(state, quarter, words[2 * index], 16, 20)
            mix_words(state, quarter, words[2 * index + 1], 24, 25)
        words = [words[index] for index in BLAKE3_PERMUTATION]
    return struct.pack("<8I", *(state[index] ^ state[index + 8] for index in range(8)))


def mix_words(state: list[int], quarter: list[int], addend: int, *rotations: int) -> None:
    """Applies half of a quarter round."""
    a, b, c, d = quarter
    state[a] = (state[a] + state[b] + addend) & WORD_MASK
    state[d] = rotate_left(state[d] ^ state[a], rotations[0])
    state[c] = (state[c] + state[d]) & WORD_MASK
    state[b] = rotate_left(state[b] ^ state[c], rotations[1])


def rotate_left(word: int, bit_count: int) -> int:
    return (word << bit_count | word >> 32 - bit_count) & WORD_MASK


def unpack_words(content: bytes) -> list[int]:
    return list(struct.unpack(f"<{len(content) // 4}I", content))
