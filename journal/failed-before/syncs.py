#!/usr/bin/env python3
"""Removes each sync call in turn, and prints the tests that then fail. Run it from the repository's top.

The source is not touched: `go test -overlay` swaps the file. Arguments choose calls by a part of "file:line".
"""
import concurrent.futures, json, os, re, subprocess, sys, tempfile

CALL = re.compile(r'((?:disk\.)?SyncDir)\(|([\w.]+\.Sync|s\.sync)\(\)')
# Where the tests of a package's syncs are, if they are not its own, or if its own take minutes.
TESTS = {
    'internal/node/verifier': ['./internal/node/verifier', '-run', 'PowerLoss'],
    'internal/node/verifier/history': ['./internal/node/verifier/history', './internal/node/verifier', '-run', 'PowerLoss'],
}


def calls():
    for path in subprocess.check_output(['git', 'ls-files', '*.go'], text=True).split():
        if path.endswith('_test.go') or 'disktest' in path or path.startswith('journal/'):
            continue
        text = open(path).read()
        for m in CALL.finditer(text):
            before = text[text.rfind('\n', 0, m.start()) + 1:m.start()]
            if '//' in before or before.startswith('func ') and '{' not in before:
                continue
            stub = f'func(any) func(string) error {{ return func(string) error {{ return nil }} }}({m[1]})(' if m[1] \
                else f'func(any) error {{ return nil }}({m[2]})'
            yield f'{path}:{text.count(chr(10), 0, m.start()) + 1}', path, text[:m.start()] + stub + text[m.end():]


def judge(call):
    name, path, text = call
    with tempfile.TemporaryDirectory() as tmp:
        open(f'{tmp}/changed.go', 'w').write(text)
        json.dump({'Replace': {os.path.abspath(path): f'{tmp}/changed.go'}}, open(f'{tmp}/overlay.json', 'w'))
        tests = TESTS.get(os.path.dirname(path), ['./' + os.path.dirname(path)])
        run = subprocess.run(['go', 'test', '-vet=off', '-failfast', '-overlay', f'{tmp}/overlay.json', *tests], capture_output=True, text=True)
    failed = re.findall(r'^--- FAIL: (\w+)', run.stdout, re.M)
    print(name, ' '.join(failed) or ('NO TEST FAILS' if run.returncode == 0 else 'BROKEN ' + (run.stdout + run.stderr)[-400:]), flush=True)
    return bool(failed)


chosen = [c for c in calls() if not sys.argv[1:] or any(part in c[0] for part in sys.argv[1:])]
with concurrent.futures.ThreadPoolExecutor(3) as pool:
    sys.exit(not all(list(pool.map(judge, chosen))))
