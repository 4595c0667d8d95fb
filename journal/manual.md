# The manual's words

The manual had grown to 45 pages and 99,000 words in one folder. It said duel 193 times, and room about 140 times in three senses, but never fraud proof, bisection, nonce or gas.
A reader who knew rollups had to learn a second vocabulary, and one who did not had nowhere to start.

| option | cost |
| --- | --- |
| rename everything | It breaks the API, settings, metrics and alert rules of released chains. A genesis's field names are even part of its file's format. |
| keep our words, and explain them once | Every page still needs the glossary, and a search for the usual word finds nothing. |
| **the field's words in the manual, and the old names in the tools** | A reader meets two words for one thing. Each page gives the tool's word where its output shows it, and the glossary starts with the map. |

Some words stayed. Decree and act are commands, and the field has no one word for either. Liar is plain English. Era and turn have their usual equivalents beside their definitions.

We expected the rewrite alone to shorten the manual, and it did not: explaining before specifying added as much as it saved. What did was saying the clients' common behaviour once,
and moving the figures and rules of earlier releases here. Most of what is left is rules, formats and limits, which cannot be cut.
