# An empty initial value reaches a callee as another value (open)

- **Found by:** a model tester, on real processes. It is a regression of the fix in `patch-argument-erases-fields.md`.
- **Symptom:** The caller's class records its setters' calls, and has the initial values `[]`, zero, `""` and `false`. A callee that declares the same JSON as a record gets null for each. A callee with the same class runs the initializer again, so tenant 0 arrived as tenant 1.
- **Cause:** `PresenceWriter` omits an empty value whose flag is unset, and only the caller's class checks how that reads back.
- **Why it stays:** JSON cannot hold both a value and the fact that it was not given. Sending the value sets the callee's flag, and a patch then erases the stored field. That bug was worse: of the tester's 648 patch cases, the fix corrected 312 and broke none. A separate channel for flags would change the wire format, and was not tried.
- **Test:** `CodecKnownIssuesTest.sendsEmptyInitialValueToCalleeWithAnotherType` and `preservesInitialValueThatIsZeroOnlyAtTheCaller`.
