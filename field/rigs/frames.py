"""The frames of a segment's file."""

import struct
import zlib


def last_long_frame(log):
    start, found = 0, None
    while start + 16 <= len(log):
        end = start + 16 + int.from_bytes(log[start + 4 : start + 8], "big")
        found, start = (range(start, end) if end - start > 100_000 else found), end
    return found


def header(tag, length, checksum):
    start = tag + struct.pack(">II", length, checksum)
    return start + struct.pack(">I", zlib.crc32(start))


def split(content):
    """Each frame's tag and body, and whatever follows the last."""
    frames = []
    while content.startswith(b"\xffK") and len(content) >= 16:
        end = 16 + int.from_bytes(content[4:8], "big")
        frames.append((content[:4], bytearray(content[16:end])))
        content = content[end:]
    return frames, content


def replace(file, frames, rest):
    """It may be a hard link."""
    file.unlink()
    framed = (header(tag, len(body), zlib.crc32(body)) + body for tag, body in frames)
    file.write_bytes(b"".join(framed) + rest)


def pick(items, rng):
    """It draws as much from `rng` however many there are, so a seed chooses alike each run."""
    return items[int(rng.random() * len(items))]


def alter_a_field(file, rng):
    """Flips a bit in some kind of frame. The short fields come first, so those are favoured."""
    frames, rest = split(file.read_bytes())
    tag = pick(sorted({tag for tag, body in frames if body}), rng)
    body = pick([body for its, body in frames if its == tag and body], rng)
    at, bit = int(len(body) ** rng.random()) - 1, rng.choice([0, 0, 1, 7])
    body[at] ^= 1 << bit
    replace(file, frames, rest)
    return f"bit {bit} of byte {at} of {len(body)}, in a frame {tag[2:]}"


def shift_an_entry(file, rng):
    """Drops, repeats or inserts one before the last, and numbers the rest again."""
    (head, *entries), rest = split(file.read_bytes())
    if len(entries) < 2:
        return alter_a_field(file, rng)
    start, at = int.from_bytes(entries[0][1][8:16], "big"), pick(range(len(entries) // 2), rng)
    (tag, body), how = entries[at], rng.choice(["dropped", "repeated", "put behind a blank"])
    others = {"dropped": [], "repeated": [body, body]}.get(how, [body[:16] + b"\0", body])
    entries[at : at + 1] = [(tag, it) for it in others]
    numbered = enumerate(entries, start)
    entries = [(tag, it[:8] + index.to_bytes(8, "big") + it[16:]) for index, (_, it) in numbered]
    replace(file, [head, *entries], rest)
    return f"entry {start + at} is {how}"
