/** What the first download leaves out. It is one file, since each further one splits the shared code into more pieces. */
export { EarmarkPage } from "./earmarks/page.js";
export { QrCode } from "./parts/qr.js";
export { Account } from "./screens/account.js";
export { Request, Requests } from "./screens/request.js";
export { ReplaceSpare } from "./screens/spare.js";
export { Statement } from "./statement/index.js";
