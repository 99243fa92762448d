export { Client } from "./client.js";
export { ApiError, Refusal, type RefusalReason, Unreachable } from "./errors.js";
export type * from "./types.js";
