package ovsdb

// Columns has values by the names of their columns.
type Columns map[string]any

// Ref names a row, in a column or a condition.
func Ref(uuid string) any { return [2]string{"uuid", uuid} }

// NewRef names the row that an [Insert] of the same transaction makes.
func NewRef(label string) any { return [2]string{"named-uuid", label} }

// Set is the value of a column that has several.
func Set(members ...any) any { return [2]any{"set", append([]any{}, members...)} }

// Named picks the row with a name.
func Named(name string) Condition { return Condition{"name", "==", name} }

// Is picks the row with a UUID.
func Is(uuid string) Condition { return Condition{"_uuid", "==", Ref(uuid)} }

// Insert makes a row. Its label is of letters, digits and underscores.
func Insert(table, label string, row Columns) Operation {
	return Operation{"op": "insert", "table": table, "uuid-name": label, "row": row}
}

// Update sets columns of the rows that meet all the conditions.
func Update(table string, row Columns, where ...Condition) Operation {
	return Operation{"op": "update", "table": table, "where": append([]Condition{}, where...), "row": row}
}

// Mutate changes a part of a column: how is "insert", "delete" or "+=".
func Mutate(table, column, how string, value any, where ...Condition) Operation {
	return Operation{"op": "mutate", "table": table, "where": append([]Condition{}, where...), "mutations": [][3]any{{column, how, value}}}
}

// Durably has the transaction, and all before it, reach the disk before it is confirmed.
func Durably() Operation { return Operation{"op": "commit", "durable": true} }

// Await holds a transaction up until some row meets all the conditions.
func Await(table string, where ...Condition) Operation {
	return Operation{"op": "wait", "table": table, "where": where, "columns": []string{"_uuid"}, "until": "!=", "rows": []any{}}
}

// Unchanged fails a transaction with [ErrChanged] unless some row meets all the conditions.
func Unchanged(table string, where ...Condition) Operation {
	o := Await(table, where...)
	o["timeout"] = 0
	return o
}
