# The setting `role` failed every isolation

**Found by** a tester.

**Symptom.** With `ALTER ROLE deploy IN DATABASE app SET role = app`, isolation failed with "permission denied to alter role".

**Cause.** Each setting was copied with `FROM CURRENT`, and so first took effect in the controller's session.

**Fix.** Only the four lists whose elements a literal would merge are copied that way. It costs nothing.

**Test.** `test/bugs/isolation/isolate-fails-on-role-setting.sh`.
