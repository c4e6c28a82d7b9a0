# H46: one odd value blocked a TypeScript client

**How it showed.** In an independent check, a result had a name twice, beside 16 digits. The other 20 calls of its batch timed out. As an event, it blocked its stream for good. So did a deeply nested value.

**Cause.** Text with 16 digits went to a library that keeps large integers exact, but refuses some JSON.

**Fix.** Only the built-in parser is used. It reads such a text a second time with quotes around the large integers, which gives their digits.

**Test.** "any JSON is read beside a large integer", in `clients/typescript/test/scripted.test.ts`. It fails without the fix.

**Cost.** None that we measured. The package has one dependency less.

**Attacked.** An independent check reran the first case, and tried `__proto__`, integers of 400 digits and long exponents. A string needs over two million escapes to overflow the pattern, which is more than fits in a result.
