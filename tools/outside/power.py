"""What a power cut does to a dead node's directory. disk.c has noted what was not synced."""
import os, shutil, struct


def forget(node, reboots=True):
    """Its directory is taken to be synced as it stands. If the machine reboots, it has no anchors left to show that that is old."""
    for memory in [node.unsynced] + [node.anchors] * reboots:
        shutil.rmtree(memory, ignore_errors=True)
        os.mkdir(memory)


def drop_unsynced(node):
    """Takes back names and writes that were not synced, and says how many. Truncations and deletions stay."""
    dropped, names = 0, None
    if os.path.exists(f"{node.unsynced}/names"):
        with open(f"{node.unsynced}/names") as f:
            names = dict(line.rstrip("\n").split(" ", 1) for line in f)
    for entry in list(os.scandir(node.data)) if os.path.isdir(node.data) else ():
        if not entry.is_file(): continue
        inode = str(entry.inode())
        if os.path.exists(f"{node.unsynced}/{inode}"): dropped += undo(entry.path, f"{node.unsynced}/{inode}")
        if names is not None and entry.name not in names.values():
            os.remove(entry.path)
            dropped += 1
    forget(node)
    return dropped


def undo(path, notes):
    records = []
    with open(notes, "rb") as f:
        while len(head := f.read(32)) == 32:
            at, length, size, count = struct.unpack("4q", head)
            old = f.read(max(0, count))
            if len(old) < count: break  # The node died as it was noting this write, before making it.
            records.append((at, length, size, None if count < 0 else old.ljust(length, b"\0")))
    with open(path, "r+b") as f:
        end, synced = os.path.getsize(path), []
        kept = min([end] + [size for _, _, size, old in records if old is not None])
        for at, length, _, old in reversed(records):
            f.seek(at)
            if old is None:  # Its bytes stay. The latest is put back last.
                synced.append((at, f.read(length)))
                kept = max(kept, min(end, at + length))
            else:
                f.write(old)
        for at, data in reversed(synced):
            f.seek(at)
            f.write(data)
        f.truncate(kept)
    return len(records) - len(synced)
