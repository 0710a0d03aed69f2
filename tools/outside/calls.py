"""What every part of the judge knows of a call."""
S = 1_000_000
DEADLINE = 3 * S
IN_DOUBT = ("pending", "unknown", "hung")


def life(call):
    return call["id"] >> 32
