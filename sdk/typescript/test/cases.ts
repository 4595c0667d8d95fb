import { readFileSync } from "node:fs";

export interface Step {
  do:
    | "transfer"
    | "order"
    | "replace"
    | "fok"
    | "market"
    | "expiring"
    | "switch"
    | "cancel_all"
    | "statement"
    | "find"
    | "book"
    | "trades"
    | "hurry";
  amount?: string;
  reference?: string;
  references?: string[];
  id?: string;
  block?: number;
  want: string;
}

export interface Story {
  name: string;
  sequencers?: string[];
  verifiers?: string[];
  steps: Step[];
  paid?: number;
  resting?: boolean;
}

interface Table {
  amounts: { text: string; units?: number; refused?: string }[];
  addresses: { name: string; text: string; refused?: string; bare?: boolean }[];
  owners: { name: string; own: number; other: number; revoked: boolean; signs: boolean; cancels: boolean }[];
  plans: {
    name: string;
    operations: string;
    times: number;
    approver?: number;
    steps?: number;
    code?: string;
    refused?: string;
  }[];
  hints: { reference: string; payee: number; plain: string; aliased: string }[];
  invoices: {
    typed: string;
    payee: number;
    invoice?: string;
    shared?: string;
    shown?: string;
    tidy?: string;
    aliases?: string[];
    whole?: string[];
    refused?: string;
  }[];
  development_keys: string[];
  stories: Story[];
}

export const table = JSON.parse(
  readFileSync(new URL("../../../internal/lab/cases/cases.json", import.meta.url), "utf8"),
) as Table;
