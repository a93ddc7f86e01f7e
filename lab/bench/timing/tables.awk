# Reads figures (table, row, column, value), and prints each table with the ranges of its figures, under a caption.
# In a column's name, a semicolon stands for a comma.

function shown(x, text) {
	if (x < 10) return sprintf("%.2f", x)
	text = sprintf("%.0f", x)
	return x < 999.5 ? text : substr(text, 1, length(text) - 3) "," substr(text, length(text) - 2)
}

function cell(key) {
	if (!(key in low)) return ""
	return shown(low[key]) (shown(low[key]) == shown(high[key]) ? "" : "–" shown(high[key]))
}

function show(table, r, c, line, rule) {
	line = "| |"
	rule = "|---|"
	for (c = 1; c <= columns[table]; c++) {
		line = line " " column[table, c] " |"
		rule = rule "---|"
	}
	gsub(";", ",", line)
	print "## " table "\n\n" caption "\n\n" line "\n" rule
	for (r = 1; r <= rows[table]; r++) {
		line = "| " row[table, r] " |"
		for (c = 1; c <= columns[table]; c++) line = line " " cell(table SUBSEP row[table, r] SUBSEP column[table, c]) " |"
		print line
	}
	print ""
}

{
	if (!($1 in rows)) tables[++count] = $1
	if (!hasRow[$1, $2]++) row[$1, ++rows[$1]] = $2
	if (!hasColumn[$1, $3]++) column[$1, ++columns[$1]] = $3
	key = $1 SUBSEP $2 SUBSEP $3
	if (!(key in low) || $4 < low[key]) low[key] = $4 + 0
	if (!(key in high) || $4 > high[key]) high[key] = $4 + 0
}

END { for (t = 1; t <= count; t++) show(tables[t]) }
