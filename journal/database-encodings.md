# Text in databases that are not UTF8

## Problem

Every session had `client_encoding = UTF8`, and the fence logged `convert_to(key, 'UTF8')`. Binary COPY converts text too
(`textsend`), whatever its `ENCODING` option says. So:

- `SQL_ASCII` with Latin-1 bytes: the copy failed for ever, and the fence refused the application's insert of such a key.
- `EUC_JP` 0xADF0: the character has a second code, to which it came back. The read-back passed, since it compared UTF-8.
- A new test found that `cell add` failed on a neighbour's tenant key with such bytes.

## Options

| Option | Why not |
|---|---|
| Raw sessions, and raw bytes in Go | Names and tenant keys arrive in UTF-8 from the tenancy file and the authority, and leave through JSON and protobuf, which replace or refuse other bytes. The controller and the mover would compute different fence digests. |
| UTF8 sessions, with keys escaped at each `::text` and each literal | About 25 places in transfer, chunks, verification and preflight. One that is missed mixes two forms, and selects no row without an error. |
| A lossless conversion on the socket | Chosen. |

The first two were rejected by reading the code, not built.

The session has `client_encoding = SQL_ASCII`, so the server converts nothing and COPY data is untouched. `pg.transcodingConn` converts
statements, parameters, results and errors with the server's own table, from which every code that does not survive the round trip is
left out. Those bytes become private-use characters. Go code sees valid UTF-8 everywhere, spooled keys of the previous release keep
their meaning, and a UTF8 database has no wrapper at all.

## Wrong guesses

- `BuildFrontend` looked like the place for the wrapper, but `PgConn.ExecBatch` writes to the socket directly. `AfterNetConnect` sees everything.
  It hides the `*tls.Conn` from SCRAM's channel binding, so the first connection is a plain one, and only another encoding reconnects.
- A `DataRow` does not say which values are binary. Transcoded sessions therefore use text for all of them.
