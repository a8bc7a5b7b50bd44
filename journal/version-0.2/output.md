# Backups and unrelated changes, version 0.2.0

`kestrel-bench --runs 3 backups jobs`, with version 0.2.0 and 900,000 prefixes, on a virtual machine with 8 AMD EPYC cores:

| | median, and range |
| --- | --- |
| routes withdrawn in spite of a backup, when a provider dies while sending its table | 0 |
| when it withdraws its table from a router that has a tenth of a core | 0; all are replaced in 9.0 s (8.6 to 9.1) |
| worst delay of an unrelated change, with no job | 3.9 ms (3.6 to 19) |
| while one session is lost; three; a table arrives | 8.8 (7.8 to 15); 13 (13 to 14); 9.3 ms (8.3 to 11) |
| during a resend; a reload | 2.3 (1.7 to 2.5); 3.2 ms (2.3 to 3.9) |
| while a session is lost and returns at once | 23 ms (19 to 27) |
