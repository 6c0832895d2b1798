# Prints each failed test of a job's log with the first lines of its message, or else the log's last lines.
BEGIN { max_message_lines = 12; tail_length = 20 }
{ tail[NR % tail_length] = $0 }

/^ *--- FAIL: |^panic: / { print_line(); failure_count++; remaining_lines = max_message_lines; next }
/^FAIL\t.*\[(build|setup) failed\]/ || /^ +failed: / { print_line(); next }
/^(FAIL|ok|make)|: (log of [^ ]+|output of the script):$/ { remaining_lines = 0 }
remaining_lines > 0 && NF > 0 { remaining_lines--; print_line() }

END { if (failure_count == 0) for (number = NR - tail_length + 1; number <= NR; number++) if (number > 0) print tail[number % tail_length] }

function print_line(line) {
  line = $0
  gsub(/[ \t]+/, " ", line)
  print substr(line, 1, 300)
}
