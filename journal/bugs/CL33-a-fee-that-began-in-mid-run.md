# CL33: `pay` said nothing of a fee that began in mid-run

Status: fixed

- **Found by** a tester of the rules' fixes.
- **Showed:** a file that took the room for references past half cost more than `pay` had announced.
- **Cause:** it told the fee of the next reference, and checked the balance as if every row cost that.
- **Fix:** it adds up the rising fee for all its rows, says so before it pays, and checks the balance against that. If other payers' references may have raised the sum, it says at the end how far.
- **Test:** `jobs.TestPaySaysWhatReferencesWillCostWhenTheirFeeStartsInMidRun`.
- **Cost:** three more fields in `FindReferences`, and one more read in a run. The sum is an upper bound, so a balance that is enough only because old references get forgotten is refused.
- **Second reading:** Read, and its e2e test passes. Not run by hand.
