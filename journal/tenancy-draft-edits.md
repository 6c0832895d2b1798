# Keeping an operator's edits of a draft

**Problem.** The draft for an application without foreign keys resolved `repo_id` to a join table 51 times. Each new run discarded the operator's corrections.

| How to recognize an edit | Result |
|---|---|
| An entry without its `GUESSED` comment | People change the rule and leave the comment. |
| A hash of each entry in the draft | Reliable, but it puts 400 hashes into a file that people read. |
| **Infer again with the earlier answers, which the draft records, and compare the entries** | Chosen. If the schema has changed an inference meanwhile, the old entry counts as an edit and stays, which is the safe error. |

An absent entry is a deletion only if the earlier file names its table. Our first test for that searched the text for the qualified name, and missed `job: local`.
The unresolved column of that table then returned on the third run.
