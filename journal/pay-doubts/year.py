"""Pays a year of model-written monthly files with each of some builds of quayside, on one devnet.

usage: year.py EMPTY_FOLDER SEEDS MONTHS_WITH_REMINDERS BINARY...
"""

import csv
import json
import os
import random
import re
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from decimal import Decimal

PAYEES, ROWS, READS = 80, 200, 10  # a hurried clerk reads at most READS doubts
FIXED = {"spot": 0.02, "contract": 0.35, "retainers": 0.9}  # the share of payees that bill the same amount each time
MONTHS = ["Januar", "Februar", "März", "April", "Mai", "Juni", "Juli", "August", "September", "Oktober", "November", "Dezember"]
STYLES = [
    (25, lambda n, m, d: f"{n}"),
    (10, lambda n, m, d: f"{n:08}"),
    (25, lambda n, m, d: f"INV-2027-{n:05}"),
    (15, lambda n, m, d: f"RE/27/{n}"),
    (5, lambda n, m, d: f"2027-{m:02}-{d:02}"),
    (5, lambda n, m, d: f"{n}-{m:02}"),
    (5, lambda n, m, d: f"Fracht {MONTHS[m - 1]} {n}"),
    (5, lambda n, m, d: f"2027{m:02}{d:02}{n:07}7"),
    (5, lambda n, m, d: f"{n}.{d:02}0"),
]


@dataclass(frozen=True)
class Row:
    payee: int
    cents: int
    reference: str
    again: str = ""  # how a paid invoice came to be entered again


def retyped(rng: random.Random, text: str) -> str:
    return rng.choice([text.lower(), re.sub(r"[-/]", " ", text), re.sub(r"[-/ ]", "", text), re.sub(r"\b0+(?=\d)", "", text)])


def saved(text: str) -> str:
    """What a spreadsheet makes of a cell."""
    if date := re.fullmatch(r"2027-(\d\d)-(\d\d)", text):
        return f"{date[1]}/{date[2]}/27"
    if (month := re.fullmatch(r"(\d{4})-(\d\d)", text)) and int(month[1]) >= 1900:
        return f"{month[2]}/01/{month[1][2:]}"
    if text.isdigit():
        digits = text.lstrip("0")
        return digits[:15] + "0" * len(digits[15:])
    return text.rstrip("0") if re.fullmatch(r"\d+\.\d+", text) else text.encode().decode("cp1252")


def replaced(rng: random.Random, text: str) -> str:
    return rng.choice([f"Reminder {text}", f"PO-{rng.randrange(10**6)}", text[:-2] + text[-1] + text[-2] + "1"])


def year(profile: str, seed: int, reminded: int) -> list[list[Row]]:
    """Twelve months, and two copies of a paid month that a spreadsheet has saved under another name."""
    rng = random.Random(f"{profile} {seed}")
    styles = rng.choices([style for _, style in STYLES], [weight for weight, _ in STYLES], k=PAYEES)
    numbers = [rng.randrange(1000, 9000) for _ in range(PAYEES)]
    rates = [rng.randrange(4, 60) * 50_00 if rng.random() < FIXED[profile] else 0 for _ in range(PAYEES)]
    files: list[list[Row]] = []
    last: list[Row] = []
    copied, reminders = rng.sample(range(1, 13), 2), rng.sample(range(2, 13), reminded)
    for month in range(1, 13):
        rows, days = [], Counter[int]()
        for payee in rng.choices(range(PAYEES), [1 / (8 + n) for n in range(PAYEES)], k=ROWS):
            numbers[payee] += rng.randrange(1, 9)
            days[payee] += 1
            rows.append(Row(payee, rates[payee] or int(rng.lognormvariate(11, 1)), styles[payee](numbers[payee], month, days[payee])))
        file = list(rows)
        for old in rng.sample(last, 2 if month in reminders else 0):  # reminders of last month's invoices
            how = rng.choices(["same", "retyped", "saved", "replaced"], [40, 25, 10, 25])[0]
            text = old.reference
            text = {"same": text, "retyped": retyped(rng, text), "saved": saved(text), "replaced": replaced(rng, text)}[how]
            file.insert(rng.randrange(len(file)), replace(old, reference=text, again=how))
        files.append(file)
        if month in copied:
            files.append([replace(row, reference=saved(row.reference), again="copy") for row in rows])
        last = rows
    return files


def run(*words: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run(words, capture_output=True, text=True, check=False)


def table(path: str) -> list[dict[str, str]]:
    with open(path, encoding="utf-8-sig") as file:
        return list(csv.DictReader(file))


def pay(binary: str, payer: str, name: str, rows: list[Row]) -> tuple[list[Row], list[Row]]:
    """Answers every doubt truly. Returns the rows that were in doubt, and those that were sent."""
    answers: dict[int, str] = {}
    flags: list[str] = []
    while True:
        with open(f"{name}.csv", "w", encoding="utf-8") as file:
            out = csv.writer(file)
            out.writerow(["account", "amount", "asset", "reference", "answer"])
            out.writerows([1 + r.payee, Decimal(r.cents).scaleb(-2), "USD", r.reference, answers.get(n, "")] for n, r in enumerate(rows))
        done = run(binary, "pay", "--key", f"{payer}.key", f"{name}.csv", *flags)
        if done.returncode == 0:
            break
        assert "may have been paid already" in done.stderr, done.stderr
        flags = [word for code in re.findall(r"add --after (\S+)", done.stderr) for word in ("--after", code)]
        for doubt in table(f"{name}.doubts.csv"):
            n = int(doubt["row"]) - 2
            answers[n] = doubt["answer if paid"] if rows[n].again else "" if flags else doubt["answer if new"]
    results = table(f"{name}.results.csv")
    return [rows[n] for n in answers], [row for row, result in zip(rows, results, strict=True) if result["transaction"]]


def cents(binary: str, payer: str) -> int:
    return int(json.loads(run(binary, "balance", "--key", f"{payer}.key", "--json").stdout.splitlines()[-1])["balances"][0]["available"])


def play(job: tuple[str, str, str, int, int]) -> Counter[str]:
    design, binary, profile, seed, reminded = job
    payer, count, months = f"{design}-{profile}-{seed}", Counter[str](), list[list[Row]]()
    balance = cents(binary, payer)
    for n, rows in enumerate(year(profile, seed, reminded)):
        doubted, sent = pay(binary, payer, f"{payer}-{n}", rows)
        balance -= sum(row.cents for row in sent)
        assert {row for row in rows if not row.again} <= set(sent)
        # The devnet forgets nothing within a run, so a doubt counts only if its cause lies in the 90 days that a chain remembers.
        is_copy = rows[0].again == "copy"
        recent = Counter((row.payee, row.cents) for month in [*months[-3:], rows] for row in month)
        false = [row for row in doubted if not row.again and recent[row.payee, row.cents] > 1]
        true = [row for row in doubted if row.again]
        months += [] if is_copy else [rows]
        count.update({"files": 1, "rows": len(rows), "false doubts": len(false), "files with false doubts": int(bool(false))})
        count.update(f"again: {row.again}" for row in rows if row.again)
        count.update(f"paid twice: {row.again}" for row in sent if row.again)
        count.update(f"paid twice if hurried: {row.again}" for row in [*sent, *(true if len(false + true) > READS else [])] if row.again)
    assert cents(binary, payer) == balance
    return count


def main(folder: str, seeds: int, reminded: int, binaries: list[str]) -> None:
    os.chdir(folder)
    groups = [(os.path.basename(binary), binary, profile) for profile in FIXED for binary in binaries]
    jobs = [(*group, seed, reminded) for group in groups for seed in range(seeds)]
    names = [f"payee{n}" for n in range(1 + PAYEES)] + [f"{design}-{profile}-{seed}" for design, _, profile, seed, _ in jobs]
    quayside = binaries[0]
    with open("balances.csv", "w") as file:
        print("public key,asset,amount", *(f"{run(quayside, 'key', 'new', name + '.key').stdout.split()[0]},USD,9000000" for name in names), sep="\n", file=file)
    devnet = subprocess.Popen([quayside, "devnet", "--ledger=1", "--verifiers=1", "--challengers=0", "--balances=balances.csv"], stdout=subprocess.DEVNULL)
    try:
        while run(quayside, "status").returncode != 0:
            assert devnet.poll() is None
            time.sleep(1)
        with ThreadPoolExecutor(9) as pool:
            counts = list(pool.map(play, jobs))
    finally:
        devnet.terminate()
    for n, (design, _, profile) in enumerate(groups):
        print(profile, design, sorted(sum(counts[n * seeds : (n + 1) * seeds], Counter[str]()).items()))


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), sys.argv[4:])
