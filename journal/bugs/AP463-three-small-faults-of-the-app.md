# AP463: a delivered withdrawal had no receipt, Back lost a form, and advice misled

Status: fixed

A model tester found these on 80eb7e1, in Chromium.

| showed | cause | fix | test, in `web/test/app/` |
| --- | --- | --- | --- |
| A new phone sent a lost one's fast withdrawal on, and said nothing. | The card only went away. | It says what arrived, and where. | `withdrawals.ts` |
| The old phone said for ever that the money was being sent on. | It had signed no send, and waited for an empty purse to fill. | An empty purse whose last send is not this phone's was emptied by another. | `withdrawals.ts` |
| The browser's Back from a review lost the form. | A review has no place in the browser's history. | Back does what the arrow does, in browsers with the Navigation API. | `wording.ts` |
| For `12.500`, in a market with one decimal, the first advice was to write `12500`. | | All three clients first offer the smaller reading, and say when the other is meant. | none |

A balance still shows all of its asset's decimals, and an order those of its lot. Both are exact.

Second reading: nothing was found in the change. It was not run.
