# A newcomer follows the guide

The manual was written by the authors of the code, so nobody knew whether it works for a reader who has only the manual.
A language model that had not seen the project played that reader. No person has made this test. The model started from a fresh clone, and read the README, the guide and some of the reference pages that they link to. It read no code until the move had finished.

## The quick start

`make build`, `make demo` and the README's commands under "Move a tenant" ran as written, on PostgreSQL 15. `make test` and the systemd deployment were not run. `cellshift local up --cells 3` replaced the latter.

## Gitea

The application was Gitea 1.25.5 from conda-forge, unmodified, on PostgreSQL 18. It has 112 tables and no foreign keys. A tenant was a repository, and the users and teams were global tables.
Gitea cannot name a tenant for each request, so two of the four tenants each had a Gitea process with the database name `app@KEY`. A client for each created issues and comments through Gitea's API, at about three requests a second.

| Step | Result |
|---|---|
| `tenancy infer` | 85 guessed tables, 26 unclassified ones, 65 unresolved columns and 8 keys that are unique per cell. 27 `--column` flags resolved all the columns. |
| `cell add`, while Gitea used the cell directly | None of 210 requests failed. |
| `cell add --from` | It was refused once, and then succeeded. |
| `move plan` | It refused a wrong rule of the draft, and passed after the correction. |
| A move with `--cutover-between`, and `move report` | The move waited at `ready`, and cut over two seconds after its window had opened. Writes paused for 67 ms. |
| `cell drain`, a manual cutover and a revert | Writes paused for 106, 62 and 155 ms. |
| `move purge`, `cell purge`, `migrate`, `cell remove` | All but the first failed until the reader had made the correction below. |

None of the 1,116 requests through the routers failed, and the slowest took 0.95 s on a loaded machine. At the end, each tenant had as many issues and comments as Gitea had acknowledged.
One further request was meant to fail, and did so as the manual predicts: starring a moved repository updates the global table `user`, which is read-only outside its home. So an unmodified Gitea can be moved, but not all of its features work afterwards.

## Where the manual stopped or misled the reader

| Point | Change |
|---|---|
| The guide said to answer each `UNRESOLVED` line, but did not mention `--column`. It mentioned neither `global_home` nor `unique_per_cell`, which the draft contained. | The guide has all three. |
| The draft gave `comment` the first rule `column: ref_repo_id`. Gitea stores 0 there for "none", so the comments belonged to a tenant 0. The plan printed seven blocking references, each with `dangling: true` as a remedy. That remedy would have left the comments on the source. | The guide says to suspect a rule first, and the [known issues](../docs/known-issues.md) have the wrong guess. |
| The draft linked empty tables by name alone, such as `action_task_output.task_id` to the unrelated table `task`. | The tenancy page says that nothing checks a guess about an empty table. |
| `cell add --from` refused the `local` tables `version` and `app_state`, because they had rows. The error gave the remedy. | The guide predicts it. |
| The guide used `cell-2.dsn` without creating it. | It is created. |
| The guide had no cutover window, and did not say how to empty a cell. | It has both. |
| `cell purge` kept the copy of a tenant that had another old copy on a third cell. `cell remove` refused a prepared cell. Both errors gave the remedy. | The guide predicts both. |
| `cellshift migrate -- psql "$DATABASE_URL"` failed at the login, because the command gets only the cell's address. | The guide's example has credentials. |

No error message needed a change.

## Input as people save it

The tenancy file and a CSV file for `move submit` were rewritten in 31 and 60 ways, with other encodings, separators, line ends and spellings. No variant was misread silently.
The CSV variants were run with `--dry-run`, and the tenancy files were compared only by their number of lines with a table's name. Those that were rejected got an error with the line and the cause. A tenant key such as `3.0` is taken literally, and refused as unregistered.

## Extending the code

From [the architecture](../docs/internals/architecture.md) alone, the reader placed a new preflight check in a file of `internal/preflight` and in `catalogChecks` or `rowChecks`. It placed a new cutover precondition in a file of `internal/mover/replicate` and in `listCutoverGates`, with a second check in `listDrainChecks` if a write can break it.
The code agreed with both answers. The page had omitted a third list, `declarationChecks`, and the receivers that a gate's method can have. It now names them. No check was actually added.
