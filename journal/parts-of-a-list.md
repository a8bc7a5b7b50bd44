# Matching the parts of a list's prefixes

Published bogon lists have bare prefixes, and mean their parts too. A model testing field cases fed one to a `reject` rule, and
198.18.7.0/24 passed although 198.18.0.0/15 was listed. The only cure was to rewrite each line with a `+`.

| option | verdict |
| --- | --- |
| a bare prefix always includes its parts | every customer's list would silently widen |
| a bare prefix includes its parts in a rule that rejects | one list would mean two things, and `unless` turns the guess round |
| a second condition beside `if.prefix_list` | the list would be indexed twice, and each rule could forget it |
| **`or_longer = true` in `[prefix_list.NAME]`** | it describes the file, and stands beside its name |

The reader already widened lists in this way for blackholes, so matching costs what it did. A bare default route stays exact: its
parts are everything, and a list that names it nearly always means that one route.
