# A superseded mover took its successor's slot

- **Found by** the independent check of ownership: a move took 88 s instead of 6 s.
- **Cause:** each retry of a mover that was cut off from the controllers terminated the slot's reader.
- **Fix:** a mover disconnects another reader only after a heartbeat has succeeded. The cell's generation was no test: the successor raises it only after it has the slot and has passed preflight.
- **Cost:** without controllers, a mover waits until the server has dropped its own broken connection.
- **Test:** test/bugs/replication/partitioned-mover-steals-the-slot.sh.
