# What is left in the executing thread

## The problem

Replay of the exchange mix is bound by its one executing thread, at about 560,000 operations a second on a busy machine. The goal is a
million, without touching the rules or the guest's image. So only loading, storing, journalling and prefetching can change.

## Measuring

Whole runs could not tell variants apart: one binary gave 872,000 to 1,216,000 a second on one machine within three minutes. So one
build held every variant and drew one at random for each frame. These are its median times for an operation, in three runs of 3.6 million on a loaded machine.

| variant | ns | kept |
| --- | --- | --- |
| as it was | 1,445; 1,546; 1,524 | |
| loading a cell with one call and no `memmove` | 1,418; 1,518; 1,482 | yes |
| and packing the journal's words with AVX2 | 1,231; 1,325; 1,296 | yes |
| that, with prefetch instructions in place of the warmer's loads | 1,217; 1,328; 1,299 | no |
| that, with the warmer also finding the balance that an order holds | 1,233; 1,338; 1,314 | no |
| that, with prefetch instructions and a walk to every price, however near | 1,330; 1,441; 1,414 | no |
| that, with no warmer | 1,773; 1,919; 1,924 | no |

We expected most from the prefetch instruction, since the profile showed the warmer waiting on its loads. It waited just as long
on the prefetches: the processor has room for only so many misses, however they are asked for.

## Result

An operation takes 15% less. In turn on one virtual machine with 8 Zen 5 threads, `bench replay`'s timed part over 3.6 million operations gave:

| version | thousands a second |
| --- | --- |
| the first release | 979; 1,068; 998; 922; 898; 854 |
| now, with everything else that changed since | 992; 1,257; 1,137; 1,043; 1,145; 1,254 |

So the million is met there, though not in every run, and the release was near it already. The figure of 560,000 was mostly the neighbours':
on the loaded machine, the code from just before this change gave 498,000 to 561,000. The largest cost left is misses in the books and the order trees, a
quarter of the time. Only running markets on separate cores would change the picture.
