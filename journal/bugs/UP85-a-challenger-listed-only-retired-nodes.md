# UP85: a challenger that listed only retired nodes could not defend

Status: fixed, within a stated limit

**How it showed.** Such a node serves blocks, but takes no transaction, and is soon stopped. So an outsider's challenger lost the ledger unless its owner heard of each change.

**Fix.** Each validator signs its address, every node passes those on, and readers keep them outside their data.

| other option | why not |
| --- | --- |
| Addresses in the decree | The founders have none, and a move would need a decree. |
| A retired node forwards transactions | It helps only until that node is stopped, and the challenger then rests on a node that nobody has to keep honest. |
| Nodes tell their `peers` | Those are as seen from there, and one liar could give its own address for every key. |

Adverts are used only once the set has changed. Until then a reader that lists a private link or a proxy sends nothing around it.
A node can be listed under one name and advertised under another, so counts of nodes' bare word take one of the two groups and never both, as [LE4](LE4-a-node-listed-twice-agreed-with-itself.md) taught.

**Failed first.** The unit tests passed while no real node's adverts could be read: the answer had no stated length, which the reader demands. The test on real processes found it.

**Limits.** A reader that is down while every node that it knows goes away must be given a new address. Clients and commands learn none. Where a faulty validator can send readers is [LE201](LE201-an-advert-aimed-readers-anywhere.md).

**Tests.** `validator.TestAReaderThatListsOnlyARetiredNodeFindsTheValidators`, `ledgerclient.TestOnlyAPresentValidatorsLatestAdvertCounts`, and the outsider in `operate.TestEveryValidatorIsReplacedUnderLoadAndInADispute`.
