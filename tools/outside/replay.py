"""Has model/ModelJudge.java replay the model's transactions, and adds what it finds to the verdict."""

import subprocess
from typing import Protocol

# What each of ModelSpoiler's changes must be found to be.
SPOILERS = {
    "LOST": "a confirmed transaction is lost",
    "TWICE": "a transaction took effect twice",
    "REFUSED": "a transaction that failed took effect",
    "REORDERED": "a transaction precedes one that ended before it began",
    "MISREAD": "a commit's answers are not those of its place in the order",
    "STALE": "an answer fits no state of its time",
}


class Verdict(Protocol):
    def count(self, promises: str, times: int) -> None: ...

    def broke(self, promises: str, what: str, *evidence: object, wrong: bool) -> None: ...


def replay(home: str, *spoiler: str) -> list[list[str]]:
    build = f"{home}/build"
    command = [f"{build}/java", "-cp", f"{build}/lib/*:{build}/classes", "ModelJudge", home, *spoiler]
    printed = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    return [row.split("\t") for row in printed.splitlines()]


def add_to(verdict: Verdict, home: str) -> None:
    for row in replay(home):
        if row[0] == "checked":
            verdict.count("G17 G21 G22", int(row[1]))
        else:
            _, promises, what, start, line, in_the_model = row
            verdict.broke(promises, what, {"start": int(start), "line": line}, in_the_model, wrong=True)


def all_spoilers_are_caught(home: str) -> bool:
    def cases(rows: list[list[str]], what: str) -> int:
        return sum(row[0] == "broken" and row[2] == what for row in rows)

    unspoilt, missed = replay(home), 0
    for spoiler, what in SPOILERS.items():
        is_caught = cases(replay(home, spoiler), what) > cases(unspoilt, what)
        print(f"spoilt so that {what}:", "found, as it should be" if is_caught else "IT WAS NOT FOUND", flush=True)
        missed += not is_caught
    return not missed
