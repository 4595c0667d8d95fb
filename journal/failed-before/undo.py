#!/usr/bin/env python3
"""Undoes the fix of each known fault in turn, and shows how its test then fails. Run it from the repository's top.

The source is not touched: `-overlay` swaps the files, also in the command that end-to-end tests build.
Arguments choose rows. It exits with 1 if any test passes with its fix undone.
"""
import concurrent.futures, json, os, re, subprocess, sys, tempfile

RELEASE = 'b792e2f'


def released(path):
    return path, None, None


X, PAY, VERIFIER = 'internal/core/exchange', 'internal/user/payrun', 'internal/node/verifier'
SEQUENCER, RAFT, VALIDATOR = 'internal/node/sequencer', 'internal/node/sequencer/replication', 'internal/node/validator'
SERVE, BUDGET = 'internal/sys/net/serve', 'internal/sys/net/budget'
NO_REFERENCES = PAY + '/run.go', 'return r.rules.RulesEdition > 0', 'return false'
NO_STATEMENT = PAY + '/check.go', 'r.checkAccounts, r.checkUnreferenced, ', 'r.checkAccounts, '
NO_QUESTIONS = PAY + '/check.go', 'r.owed = r.Rest || ', 'r.owed = true || '
NO_MEMORY_BOUND = BUDGET + '/budget.go', 'return p.usage.Bytes > p.limits.Bytes/8*eighths', 'return false'
EXIT_IF_PRUNED = 'internal/follow/run.go', 'case errors.Is(err, ledgerclient.ErrPruned):', 'case false:'
OLD_EXPLORER = [released('web/static/app.js'), released('web/static/app.css')]
STRANGERS = 'TestStrangersCostABoundedAmountAndOthersAreServed/'

# row, package, test, edits
ROWS = [
    ('M1', 'internal/cli', 'TestWholeNumbersAreDecimal', [('internal/cli/numbers.go', 'ParseUint(digits, 10,', 'ParseUint(digits, 0,')]),
    ('M2', 'e2e/jobs', 'TestJobs/one_file_in_two_folders', [NO_REFERENCES, NO_STATEMENT]),
    ('M2', X, 'TestAReferenceIsPaidOnceByAnAccount', [(X + '/reference.go', 'case free.at != 0 && uint64', 'case free.at != 0 && false && uint64'),
                                                     (X + '/reference.go', 'return ReferenceConflict', 'x.pay(x.account, uint32(op.Account), op.Asset, op.Amount, ByTransfer); return OK')]),
    ('M3', 'e2e/jobs', 'TestJobs/one_file_with_two_keys', [NO_REFERENCES, NO_STATEMENT]),
    ('M4', 'e2e/jobs', 'TestJobs/next_month', [NO_QUESTIONS]),
    ('M5', 'e2e/jobs', 'TestJobs/next_month', [(PAY + '/lookalike.go', 'else if line = similar[alike{row.money(), gist(row.reference)}]; line != nil {', 'else {')]),
    ('M6', 'e2e/jobs', 'TestAChainFromABackupIsPaidAgain', [(PAY + '/settle.go', '\tcanSign := false\n', '\tif tx.Height != 0 { return nil }\n\tcanSign := false\n')]),
    ('M7', PAY, 'TestTheChainDecidesWhatIsPaid', [(PAY + '/plan.go', 'if len(used) == 0 || len(due) == 0 {', 'if true {')]),
    ('M8', 'internal/user/sheet', 'TestBadFilesNameTheRowAndCause', [('internal/user/sheet/read.go', 'if !strings.Contains(cell, "\\n") {', 'if true {')]),
    ('M9', 'e2e', 'TestTheGoClientPassesTheSharedCases', [('internal/sys/net/call/pin.go', 'if serves == p.chain {', 'if true {')]),
    ('M10', X, 'TestFirstDepositsForOneKeyShareAnAccount', [(X + '/bridge.go', '\tcase o.live:\n', '\tcase false:\n')]),
    ('M11', X, 'TestAWithdrawalNeedsAnAddressThatCanBeOwned', [(X + '/bridge.go', 'case x.params.edition >= 1 && !x.host.UsableKey', 'case false && !x.host.UsableKey')]),
    ('M12', 'internal/cli', 'TestNoExitCodeInvitesARepeatOnceMoneyMayHaveMoved', [('internal/cli/main.go', '\tcase sent:\n', '\tcase false:\n')]),
    ('M13', 'internal/core/genesis', 'TestOneWrongDigitInAShownAddressIsCaught', [('internal/core/genesis/checksum.go', '; text != plain &&', '; false &&')]),
    ('M14', 'internal/ops/founding', 'TestAccountNumbersAreHonouredOrRefused', [('internal/ops/founding/balances.go', '{"account", "account number", "account no", "account id"}', '{"unread"}')]),
    ('M15', X, 'TestAnExpiredTransactionSpendsItsNumberAndDoesNothing', [(X + '/execute.go', 'if tx.LastBlock != 0 && x.height', 'if false && x.height')]),
    ('M15', 'e2e', 'TestTheGoClientPassesTheSharedCases', [('client/expiry.go', 'return asked == byDefault && ', 'return false && ')]),
    ('M16', X, 'TestCancelsGoFirstAfterAnUpgrade', [(X + '/trade.go', 'if x.reopening() {', 'if false {')]),
    ('M17', 'internal/cli', 'TestATradingKeyIsNotCalledSafe', [('internal/cli/key.go', 'is not safe from theft', 'is safe from theft')]),
    ('L1', 'e2e', 'TestAStakeIsSeenAndReleased', [(VALIDATOR + '/api.go', 'range state.OwedTo(owner) {', 'range state.OwedTo(owner)[:0] {')]),
    ('L2', VERIFIER, 'TestMoneyThatArrivesIsNotLocked', [(VERIFIER + '/challenger/staking.go', 'limit = stakes[0].Amount', 'limit = 0')]),
    ('L3', 'e2e/jobs', 'TestLeaving', [('internal/cli/root.go', '`cmd:"" group:"Use" help:"Take all', '`cmd:"" name:"gone" group:"Use" help:"Take all')]),
    ('L4', X, 'TestAnAccountWithoutTheFeeIsToldSoAndCanLeave', [(X + '/balance.go', '\treturn InsufficientFee\n', '\treturn InsufficientFunds\n')]),
    ('H1', VERIFIER, 'TestShortHistoryNeverPassesForNothing', [(VERIFIER + '/read_history.go', '\treturn nil, history.ErrDropped\n}', '\treturn nil, history.ErrNotFound\n}'),
                                                              (VERIFIER + '/read_history.go', 'if short && !allowed {', 'if false {')]),
    ('H2', VERIFIER, 'TestShortHistoryNeverPassesForNothing', [(VERIFIER + '/run.go', 'start(n.refill)', '')]),
    ('H3', VERIFIER, 'TestAllHistoryIsKeptByDefault', [(VERIFIER + '/config.go', 'return math.MaxInt64', 'return min(math.MaxInt64, 16<<30)')]),
    ('H4', SEQUENCER, 'TestAMarkNeverCoversATicketThatWasLost', [(SEQUENCER + '/lead.go', 'n.member.Unbroken(term)', 'true')]),
    ('H5', 'web', 'an id that is searched before it is posted', OLD_EXPLORER),
    ('N1', SEQUENCER, 'TestSequencersComeBackOnALedgerThatPrunes', [EXIT_IF_PRUNED]),
    ('N2', VERIFIER, 'TestARebuiltVerifierStakesAgain', [(VERIFIER + '/challenger/staking.go', ' && made == (e.Duel.Depth-i)/2+1', ' && made+i >= 0')]),
    ('N3', VERIFIER, 'TestDamageToAnyFileIsMended', [(VERIFIER + '/service.go', 'return s.mend(err)', 's.stop(err)')]),
    ('N4', SEQUENCER, 'TestASecondSequencerIsKeptOffTheDisk', [(SEQUENCER + '/node.go', 'disk.LockDir(filepath.Join(homeDir, home.DataDir))', 'func() {}, disk.MkdirAll(filepath.Join(homeDir, home.DataDir))')]),
    ('N5', RAFT, 'TestALeaderThatVanishesInMidSnapshotIsReplaced', [(RAFT + '/screen.go', 'go receive(ctx, rpc, received)', 't.install(ctx, rpc)')]),
    ('N6', RAFT, 'TestALateSnapshotErasesNothing', [(RAFT + '/screen.go', 'case !t.member.store.holds(', 'case true || !t.member.store.holds(')]),
    ('N7', VALIDATOR, 'TestAMinorityCannotSpeedUpTheLedger', [(VALIDATOR + '/comet/engine.go', 'pause-e.timing.early)', '0)'),
                                                             (VALIDATOR + '/comet/engine.go', 'max(p.NextStart.Sub(decided), e.floor.pause(now))', 'p.NextStart.Sub(decided)')]),
    ('N8', VALIDATOR + '/comet', 'TestAMinorityCannotSetTheDate', [(VALIDATOR + '/comet/date.go', 'if block.Height == 1 {', 'if true {')]),
    ('N9', VERIFIER, 'TestItWaitsForTheNodeThatKeepsAllBlocks', [EXIT_IF_PRUNED]),
    ('N10', 'internal/ledgerclient', 'TestFreshHeightCountsKeysThatRemember', [('internal/ledgerclient/fresh.go', 'n.Err == nil && n.Status.Voting && ', 'n.Err == nil || false && ')]),
    ('N11', 'internal/follow/replay', 'TestALargeBlobCostsItsChanges', [('internal/follow/replay/blobs.go', 'if w.base != nil {', 'if false {')]),
    ('N11', 'internal/follow/replay', 'TestThreeMillionUsersFitInASnapshot', [('internal/follow/replay/export.go', '= 1 << 30', '= 1 << 28')]),
    ('N13', SEQUENCER + '/wal', 'TestWhatOpensIsOnDisk', [(SEQUENCER + '/wal/segment.go', 'content[s.synced:s.offset(s.next())]', 'content[:0]')]),
    ('N13', RAFT, 'TestAFollowerDoesNotCommitAStaleTail', [(RAFT + '/screen.go', 'request.LeaderCommitIndex = min(', '_ = min(')]),
    ('F1', SERVE, 'TestRequestsThatWouldGrowAreRefused', [(SERVE + '/server.go', 'NewHandlerV1(reflector, HandlerOptions(maxReflectionBytes))', 'NewHandlerV1(reflector)')]),
    ('F2', VALIDATOR, 'TestUnreadDownloadsHoldOnlySoManyFiles', [(VALIDATOR + '/http.go', 'n.seated(w, r, func() { http.ServeFile(w, r, n.opening) })', 'http.ServeFile(w, r, n.opening)')]),
    ('F2', SERVE, 'TestTheClientWithMostSeatsGivesWay', [(BUDGET + '/seats.go', 'if len(*taken) >= s.limit {', 'if false {')]),
    ('F3', SERVE, 'TestRequestsThatWouldGrowAreRefused', [(SERVE + '/codec.go', 'fields == maxFields', 'false')]),
    ('F3', SERVE, STRANGERS + 'unfinished_uploads', [NO_MEMORY_BOUND]),
    ('F4', SERVE, STRANGERS + 'idle_connections', [(BUDGET + '/budget.go', 'p.drop(p.leastDeserving())', 'defer p.drop(c)')]),
    ('F5', SERVE, 'TestAProvedKeyUploadsWhileStrangersFillTheirRoom', [(SERVE + '/room.go', 'shown != "" && s.Standing', 'false && s.Standing')]),
    ('F6', SERVE, 'TestAThousandWaitingCallsDelayAnotherConnectionByOne', [(BUDGET + '/turns.go', '{c.lines.of(pool), c.client.lines.of(pool), pool}', '{pool}')]),
    ('F7', 'client', 'TestAnAnswerThatWouldSwellIsNotDecoded', [('internal/sys/net/call/bounded.go', 'if len(data) > 2*maxParts &&', 'if false &&')]),
    ('F7', 'e2e', 'TestTheGoClientPassesTheSharedCases', [('internal/sys/net/call/bounded.go', 'WithReadMaxBytes(maxBytes)', 'WithReadMaxBytes(0)')]),
    ('F7', 'internal/ops/health', 'TestAHugeAnswerIsNotRead', [('internal/sys/net/call/bounded.go', 'WithReadMaxBytes(maxBytes)', 'WithReadMaxBytes(0)')]),
    ('spelling', 'e2e/jobs', 'TestJobs/references', [('internal/cli/money.go', 'if err != nil || earlier == "" {', 'if true {')]),
    ('peers', VALIDATOR + '/comet', 'TestIdleStrangersKeepNoValidatorOutAndCutNoLink', [(VALIDATOR + '/comet/links.go', 'lobby.Enter(conn)', '')]),
    ('peers', SEQUENCER + '/peer', 'TestIdleStrangersKeepNoPeerOut', [(SEQUENCER + '/peer/network.go', 'var lobby budget.Lobby', 'lobby := make(chan int, 2*budget.LobbySize)'),
                                                                     (SEQUENCER + '/peer/network.go', 'lobby.Enter(raw)', 'lobby <- 0'),
                                                                     (SEQUENCER + '/peer/network.go', 'lobby.Leave(raw.RemoteAddr())', '<-lobby')]),
    ('E1', 'web', 'a false root that becomes final', OLD_EXPLORER),
    ('E2', 'web', 'in overtime a withdrawal says', OLD_EXPLORER),
    ('E3', 'web', 'a dispute with', OLD_EXPLORER),
    ('E4', 'web', 'a withdrawal is found by its number', OLD_EXPLORER),
    ('E5', 'internal/lab/liar', 'TestAReportCountsOnlyThisRunsRealLosses', [('internal/lab/liar/report.go', 'r.Lost += e.Burned', 'r.Lost += e.Stake.Amount')]),
    ('E5', 'internal/lab/bench', 'TestTheRefereeSaysSoWhenAFalseRootWins', [('internal/lab/bench/dispute_events.go', 'r.FalseRootsFinal++', '')]),
    ('E7', 'e2e/operate', 'TestInit', [('internal/sys/release/release.go', '"0.2.0"', '"0.1.0"')]),
    ('E9', VALIDATOR, 'TestANodeSaysThatItIsReplaying', [(VALIDATOR + '/node.go', 'n.log.Info("replaying the blocks', 'n.log.Debug("the blocks')]),
    ('E10', PAY, 'TestFilesThatAskForTheSamePayments', [(PAY + '/file.go', '"invoice", "invoice number",', '')]),
    ('E10', 'internal/cli', 'TestAStakeIsWrittenLikeAnyAmount', [('internal/cli/watch.go', '\tassets, fields :=', '\tif n := uint64(0); true { _, err := fmt.Sscan(c.Stake, &n); return n, err }\n\tassets, fields :=')]),
]


def judge(case):
    row, package, test, edits = case
    with tempfile.TemporaryDirectory() as tmp:
        changed = {}
        for path, old, new in edits:
            text = changed.get(path) or open(path, 'rb').read()
            if old is None:
                changed[path] = subprocess.check_output(['git', 'show', f'{RELEASE}:{path}'])
            elif old.encode() in text:
                changed[path] = text.replace(old.encode(), new.encode(), 1)
            else:
                print(f'{row}\t{test}\tSTALE: {path} no longer has {old!r}', flush=True)
                return False
        overlay = {os.path.abspath(path): f'{tmp}/{i}' for i, path in enumerate(changed)}
        for path, text in changed.items():
            open(overlay[os.path.abspath(path)], 'wb').write(text)
        json.dump({'Replace': overlay}, open(f'{tmp}/overlay.json', 'w'))
        env = dict(os.environ, GOFLAGS=f'{os.environ.get("GOFLAGS", "")} -overlay={tmp}/overlay.json')
        if package == 'web':
            file = next(f for f in sorted(os.listdir('web/test')) if test in open('web/test/' + f).read())
            command, failure = ['node', '--import', 'tsx', '--test', '--test-name-pattern', test, 'test/' + file], r'not ok \d+ - ' + test
        else:
            pattern = '/'.join(f'^{part}$' for part in test.split('/'))
            command, failure = ['go', 'test', '-vet=off', '-timeout', '5m', '-run', pattern, '.'], r'--- FAIL: ' + test + r'|^panic: '
        run = subprocess.run(command, cwd=package, env=env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, errors='replace')
    failed = re.search(failure, run.stdout, re.M)
    said = re.sub(r'\s*Error Trace:(\s+/\S+)+|\s+', ' ', run.stdout[failed.end() if failed else 0:])[:300]
    print(f'{row}\t{test}\t{"fails" if failed else "PASSES" if run.returncode == 0 else "BROKEN"}:{said}', flush=True)
    return bool(failed)


with concurrent.futures.ThreadPoolExecutor(4) as pool:
    sys.exit(not all(list(pool.map(judge, [case for case in ROWS if not sys.argv[1:] or case[0] in sys.argv[1:]]))))
