import { InputError } from "./errors.js";

const LETTERS = "ACDEFHJKLMNPRTUVWXY";

/** Writes an account's number for people, with a check letter: 1234 is "1234Y". */
export function formatAccount(account: bigint | number): string {
  return `${account}${LETTERS.charAt(Number(BigInt(account) % BigInt(LETTERS.length)))}`;
}

/** Reads an account's number that a person has typed. If it has its check letter, a typing error is refused. */
export function parseAccount(text: string): bigint {
  const [, digits, letter = ""] = /^(\d{1,40})(?:[ -]*([a-z]))?$/i.exec(text) ?? [];
  if (digits === undefined || BigInt(digits) >> 64n) {
    throw new InputError(`${JSON.stringify(text.slice(0, 30))} is not an account's number, such as 1234Y`);
  }
  if (!formatAccount(BigInt(digits)).endsWith(letter.toUpperCase())) {
    throw new InputError(
      `account "${text}" has a typing error: its last letter is a check, which does not match; copy it again`,
    );
  }
  return BigInt(digits);
}
