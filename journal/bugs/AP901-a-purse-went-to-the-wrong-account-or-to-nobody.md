# AP901: an unsold fast withdrawal went to the browser's next account, or to nobody

Status: partly fixed

- **Found by** a model tester, in Chromium, on 324df42.
- **Showed:** a revoked phone made a new account, which was offered the old one's withdrawal and sent 899.90 USD to a typed address. If the paper was replaced and the phone then lost, no new phone could find the money. A new phone saw a payout only on a reload, or after 10 minutes.
- **Cause:** a browser kept its purses through a sign-out, since they may be the only keys to some money, and did not note whose they were. It dropped the receipts that held the confirmed addresses. Purses were derived only from the paper of a takeover, which must still work.
- **Fix:** a purse stays its account's. Another account is never offered it, and the browser goes on sending its money to the address that was confirmed. A purse that 0.4.0 passed on is told by its phone's key, which the account has not had. Any paper can be typed to find its purses, on a phone that has the account. A new phone reads a revoked one's last transactions, so it shows a withdrawal before the payout, and can sell it.
- **Tests:** `web/test/app/purses.ts`.
- **Left:** the ledger cannot revoke an address. Whoever has the phone's storage or the paper of that day can sign for the purse with a program of their own, and that check is expected to fail. Losing both the phone and that paper loses the withdrawal.

These were argued, and not built.

| not chosen | why |
| --- | --- |
| no purse | Only the payee's key can sell, and the user's address is seldom the phone's. |
| a one-time purse that signs its send in advance, and is erased | A restore or a higher ledger fee voids that send, and the money is then nobody's. |
| erasing the purse, and asking for the paper in those cases | A thief keeps the phone offline or takes it during the offer. It also ends "Try again", and a lost paper then strands money that the phone could have sent. |
| selling the withdrawal to the new paper's purse | A buyer pays the ledger's fee, and a new purse has nothing. |
| carrying the old purse on the new paper, or masked in a transaction | It doubles the paper, or leans on history that verifiers prune. Neither covers a second phone's purse, or one that 0.4.0 stored unextractable. |
| no replacement while a withdrawal is open | A paper that was seen would work for up to a window. |
