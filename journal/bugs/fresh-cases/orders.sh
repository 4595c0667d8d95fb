. "$(dirname "$0")/lib.sh"
found 1 1 1 --no-split; up; purse maker taker shipper
say "replace 1: partly filled twice, replaced twice; 10 in all"
q order place --key maker.key sell 10 LAX-USD --price 26 --id 1
q order place --key taker.key buy 4 LAX-USD --price 26 --type ioc
q order replace --key maker.key LAX-USD 1 sell 10 --price 27
q order place --key taker.key buy 3 LAX-USD --price 27 --type ioc
q order replace --key maker.key LAX-USD 1 sell 10 --price 28
q order place --key taker.key buy 50 LAX-USD --price 30 --type ioc
q order replace --key maker.key LAX-USD 1 sell 10 --price 29
say "replace 2: it crosses and fills in part, and the command is repeated"
q order place --key taker.key buy 6 LAX-USD --price 20 --id 9
q order place --key maker.key sell 10 LAX-USD --price 26 --id 2
q order replace --key maker.key LAX-USD 2 sell 10 --price 20
q order replace --key maker.key LAX-USD 2 sell 10 --price 19
q order list --key maker.key
say "replace 3: an order that traded on arrival; wrong side"
q order cancel-all --key maker.key
q order place --key taker.key buy 6 LAX-USD --price 20 --id 10
q order place --key maker.key sell 10 LAX-USD --price 20 --id 3
q order replace --key maker.key LAX-USD 3 buy 10 --price 19
q order replace --key maker.key LAX-USD 3 sell 10 --price 21
q order list --key maker.key
say "replace 4: forced, overtaken by a fill"
signal STOP sequencer0
q order place --key taker.key buy 4 LAX-USD --price 21 --type ioc --force & a=$!
sleep 1.5; q order replace --key maker.key LAX-USD 3 sell 10 --price 22 --force; wait $a
signal CONT sequencer0; healthy
q order list --key maker.key; q balance --key maker.key
say "revoke 1: the thief replaces the owner's order, then is revoked"
quayside key new bot.key >/dev/null; quayside key new bot2.key >/dev/null
q key add --key shipper.key $(pub bot)
q key add --key shipper.key $(pub bot) --max-loss "50 USD" --at LAX-USD=25
q order place --key shipper.key buy 2 LAX-USD --price 10 --id 5
sleep 1
q order replace --key bot.key --account 1 LAX-USD 5 buy 2 --price 500
q order replace --key bot.key --account 1 LAX-USD 5 buy 2 --price 49
q key revoke --key shipper.key $(pub bot)
q order place --key taker.key sell 2 LAX-USD --price 1 --type ioc
say "revoke 2: revoked and added again; its old order must stay dead"
q key add --key shipper.key $(pub bot2) --full-rights; sleep 1
q order place --key bot2.key --account 1 buy 1 RTM-USD --price 500 --id 6
purse bot2; signal STOP sequencer0
q key revoke --key shipper.key $(pub bot2) --force &  a=$!
sleep 2; q transfer --key bot2.key --account 1 --to 3 100 USD --force; wait $a
signal CONT sequencer0; healthy
q key add --key shipper.key $(pub bot2) --full-rights
q order place --key taker.key sell 1 RTM-USD --price 1 --type ioc
q balance --key shipper.key
