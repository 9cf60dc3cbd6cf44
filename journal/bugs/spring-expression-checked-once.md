# Spring: `new` in SpEL was seen only in the first run

- **Found by:** a model tester.
- **Symptom:** With `:#{new java.util.Date()}` in a query, the second run was saved, and 20 of 20 hits listed an ended promotion. A static field in MyBatis's OGNL was never seen.
- **Cause:** The hook was in SpEL's type look-up, whose result the expression keeps. A compiled expression never reaches it.
- **Fix:** The hook is at the start of each evaluation, and examines the expression's tree. OGNL's is above its constant folding, and includes static fields.
- **Tried:** By reading: a hook in `ASTStaticField.getValueBody` would have the same defect, since OGNL evaluates a final field once.
- **Test:** `RepeatedUseTest.missesOnEveryRun`, which runs each case once unchecked and then over 60 times.
- **Cost:** An expression that names a class in a branch that is not taken, or an enum constant in OGNL, needs the declaration too.
