"""The UDP radio's cipher, as an insider needs it to read datagrams and to make altered ones.

A datagram is a counter byte, the SipHash-2-4 tag of that byte and the frame, and the frame under
ChaCha20. Both are OpenSSL's, because a flood needs 20,000 datagrams a second. The keys are derived
from the hop key with BLAKE3, which OpenSSL lacks.
"""

import ctypes
import struct

TAG_BYTES = 8
ENVELOPE_BYTES = 1 + TAG_BYTES
HOP_KEY_BYTES = CIPHER_KEY_BYTES = 32
TAG_KEY_BYTES = 16
KEY_CONTEXT = b"firemesh 2027-01 UDP radio datagram keys, version 4"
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
OSSL_PARAM_UNSIGNED_INTEGER = 2

LIBCRYPTO = ctypes.CDLL("libcrypto.so.3")
LIBCRYPTO.EVP_CIPHER_CTX_new.restype = LIBCRYPTO.EVP_chacha20.restype = ctypes.c_void_p


class OpenSslParameter(ctypes.Structure):
    _fields_ = (
        ("key", ctypes.c_char_p),
        ("data_type", ctypes.c_uint),
        ("data", ctypes.POINTER(ctypes.c_size_t)),
        ("data_size", ctypes.c_size_t),
        ("return_size", ctypes.c_size_t),
    )


# An empty element ends the array.
TAG_PARAMETERS = (OpenSslParameter * 2)(
    OpenSslParameter(
        b"size",
        OSSL_PARAM_UNSIGNED_INTEGER,
        ctypes.pointer(ctypes.c_size_t(TAG_BYTES)),
        ctypes.sizeof(ctypes.c_size_t),
    )
)


class DatagramKey:
    def __init__(self, hop_key: bytes) -> None:
        context_key = hash_block(BLAKE3_IV, KEY_CONTEXT, BLAKE3_CONTEXT)[:32]
        keys = hash_block(context_key, hop_key, BLAKE3_MATERIAL)
        self.cipher_key = keys[:CIPHER_KEY_BYTES]
        self.tag_key = keys[CIPHER_KEY_BYTES:][:TAG_KEY_BYTES]
        self.context = ctypes.c_void_p(LIBCRYPTO.EVP_CIPHER_CTX_new())
        cipher = ctypes.c_void_p(LIBCRYPTO.EVP_chacha20())
        LIBCRYPTO.EVP_EncryptInit_ex(self.context, cipher, None, self.cipher_key, None)

    def __del__(self) -> None:
        LIBCRYPTO.EVP_CIPHER_CTX_free(self.context)

    def encrypt_frame(self, counter: int, frame: bytes) -> bytes:
        envelope = bytes([counter]) + self.compute_tag(bytes([counter]) + frame)
        return envelope + self.apply_keystream(envelope, frame)

    def decrypt_datagram(self, datagram: bytes) -> bytes | None:
        if len(datagram) < ENVELOPE_BYTES:
            return None
        envelope = datagram[:ENVELOPE_BYTES]
        frame = self.apply_keystream(envelope, datagram[ENVELOPE_BYTES:])
        return frame if self.compute_tag(envelope[:1] + frame) == envelope[1:] else None

    def compute_tag(self, message: bytes) -> bytes:
        tag = ctypes.create_string_buffer(TAG_BYTES)
        algorithm = (None, b"SIPHASH", None, None, TAG_PARAMETERS)
        inputs = (*add_length(self.tag_key), *add_length(message))
        LIBCRYPTO.EVP_Q_mac(*algorithm, *inputs, tag, ctypes.c_size_t(TAG_BYTES), None)
        return tag.raw

    def apply_keystream(self, envelope: bytes, content: bytes) -> bytes:
        # OpenSSL's IV is the block counter, and then the nonce.
        iv = bytes(4) + envelope + len(content).to_bytes(3, "little")
        output, length = ctypes.create_string_buffer(len(content)), ctypes.c_int()
        LIBCRYPTO.EVP_EncryptInit_ex(self.context, None, None, None, iv)
        LIBCRYPTO.EVP_EncryptUpdate(
            self.context, output, ctypes.byref(length), content, len(content)
        )
        return output.raw


def add_length(content: bytes) -> tuple[bytes, ctypes.c_size_t]:
    return content, ctypes.c_size_t(len(content))


def derive_candidate_keys(identity: bytes) -> list[DatagramKey]:
    """Returns a key for each offset at which the file `identity` could hold a hop key."""
    offsets = range(len(identity) - HOP_KEY_BYTES + 1)
    return [DatagramKey(identity[offset : offset + HOP_KEY_BYTES]) for offset in offsets]


def hash_block(key: bytes, content: bytes, flags: int) -> bytes:
    """Returns 64 bytes of the BLAKE3 hash of `content`, which has at most 64 bytes."""
    state = [*unpack_words(key + BLAKE3_IV[:16]), 0, 0, len(content), flags | BLAKE3_SINGLE_BLOCK]
    words = unpack_words(content.ljust(64, b"\0"))
    for _ in range(7):
        for index, quarter in enumerate(QUARTERS):
            # BLAKE3 rotates to the right, by 16, 12, 8 and 7 bits.
            mix_words(state, quarter, words[2 * index], 16, 20)
            mix_words(state, quarter, words[2 * index + 1], 24, 25)
        words = [words[index] for index in BLAKE3_PERMUTATION]
    masks = state[8:] + unpack_words(key)
    return struct.pack("<16I", *(word ^ mask for word, mask in zip(state, masks, strict=True)))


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
