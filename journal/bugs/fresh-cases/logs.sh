. "$(dirname "$0")/lib.sh"
BLOCK=100ms; found 1 1 1 --no-split --set game.window=100,game.clock=64
cat >sink.py <<'P'
# sink.py socket|tty COMMAND...: runs it with both streams on a full socket, or on a terminal after Ctrl-S.
import os, pty, socket, sys, termios
if sys.argv[1] == "socket":
    a, b = socket.socketpair(); a.setblocking(False)
    try:
        while True: a.send(b"\n" * 100)
    except BlockingIOError: a.setblocking(True)
    fd, other = a.fileno(), b.fileno()
else:
    other, fd = pty.openpty(); termios.tcflow(fd, termios.TCOOFF)
os.set_inheritable(other, True); os.dup2(fd, 1); os.dup2(fd, 2); os.execvp(sys.argv[2], sys.argv[2:])
P
mkdir logs; mkfs.ext4 -q logs.img 64M >/dev/null; mount -o loop logs.img logs; MOUNTS+=("$W/logs")
for how in socket tty frozen; do
  say "every node's log: $how"
  for n in $(nodes); do
    if [ $how = frozen ]; then quayside ${n%?} --home chain/$n >logs/$n 2>&1 &
    else /usr/bin/python3 sink.py $how quayside ${n%?} --home chain/$n & fi; PID[$n]=$!
  done
  sleep .3; [ $how = frozen ] && fsfreeze -f logs
  q status --wait 15s | tail -5; q transfer --key shipper.key --to 2 1 USD
  timeout 100 quayside liar invented-withdrawal --count 2 2>&1 | tail -1
  q status | tail -5
  t=$SECONDS; signal TERM $(nodes); [ $how = frozen ] && { sleep 8; fsfreeze -u logs; }; wait; say "stopped in $((SECONDS - t)) s"
done
