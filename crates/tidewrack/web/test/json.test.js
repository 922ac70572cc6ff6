import assert from "node:assert/strict";
import { test } from "node:test";
import { readable } from "../page/json.js";

test("JSON that was cut has its escapes decoded, whatever marks the cut", () => {
  for (const end of ["[tru", "[1,2... [truncated]", "[1,2,<TRUNCATED>", "fals…", '"z\\"w']) {
    assert.ok(readable(`{"a":"x\\ny","b":${end}`).startsWith('{"a":"x\ny"'), end);
  }
  const prose = String.raw`["C:\new\table" is missing...]`;
  assert.equal(readable(prose), prose);
});

test("a text with a backslash that starts no escape is no JSON, but an escape may be cut", () => {
  for (const text of [String.raw`["C:\users\new\table"]`, String.raw`{"a": "C:\new\d`])
    assert.equal(readable(text), text);
  for (const end of ["\\", "\\u4f", "\\u4... [truncated]", "\\<truncated>"])
    assert.ok(readable(`{"a":"x\\ny${end}`).startsWith('{"a":"x\ny'), end);
});

test("a cut string may have millions of escapes", () => {
  assert.ok(readable(`{"a":"${"ab\\n".repeat(5e6)}`) === `{"a":"${"ab\n".repeat(5e6)}`);
});
