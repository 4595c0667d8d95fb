import { describe, test } from "node:test";
import { crowdFeeJob, risingFeeJob, withdrawalTermsJob } from "./app/fees.js";
import { invoiceJobs } from "./app/invoices.js";
import { keyJobs } from "./app/keys.js";
import { lostKeyJobs } from "./app/lost-keys.js";
import { mishapJobs } from "./app/mishaps.js";
import { paperJobs } from "./app/papers.js";
import { paymentJobs } from "./app/payments.js";
import { purseJobs } from "./app/purses.js";
import { restoreJob } from "./app/restore.js";
import { reviewJobs } from "./app/reviews.js";
import { openApp } from "./app/stage.js";
import { tradingJobs } from "./app/trading.js";
import { withdrawalJobs } from "./app/withdrawals.js";
import { wordingJob } from "./app/wording.js";

const app = await openApp();

// Each job has phones and accounts of its own, and mostly waits for blocks.
void describe("a carrier's jobs", { concurrency: 4 }, () => {
  test("trading and statements", { concurrency: 1 }, async (t) => {
    await tradingJobs(t, app);
    await crowdFeeJob(t, app);
    await reviewJobs(t, app);
  });
  withdrawalJobs(app);
  purseJobs(app);
  paperJobs(app);
  paymentJobs(app);
  invoiceJobs(app);
  keyJobs(app);
  lostKeyJobs(app);
  mishapJobs(app);
  risingFeeJob(app);
  withdrawalTermsJob(app);
  wordingJob(app);
});
restoreJob(app);
