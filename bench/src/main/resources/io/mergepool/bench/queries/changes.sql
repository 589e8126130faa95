-- The DuckDB queries that generate a sale's changes. Each batch_index has one second of them: 22% inserts, 15% deletes
-- and 63% updates, of rows whose age follows an exponential distribution with a mean of a tenth of the table.

-- name: macros
CREATE MACRO draw_changes(row_count, share) AS TABLE
SELECT i, i % getvariable('batch_count') AS batch_index, draw(i, 100, 0, 99) < 22 AS is_insert, draw(i, 100, 0, 99) >= 85 AS _deleted,
  row_count - 1 - floor(-ln(draw(i, 101, 1, 1000000000) / 1e9) * row_count / 10)::BIGINT % row_count AS row_index
FROM range((getvariable('batch_count') * getvariable('rows_per_second') * share)::BIGINT) t(i);

-- name: orders
SELECT orders.* REPLACE (o_orderkey + if(is_insert, draw(i, 102, 1, 3) * 8, 0) AS o_orderkey, pick(i, 103, 'F,O,P') AS o_orderstatus,
  money(draw(i, 104, 90000, 45000000)) AS o_totalprice), _deleted, batch_index
FROM draw_changes((SELECT count(*) FROM orders), 0.2) JOIN orders ON orders.rowid = row_index;

-- name: lineitem
SELECT lineitem.* REPLACE (if(is_insert, 8 + i, l_linenumber)::INT AS l_linenumber, draw(i, 105, 1, 50)::DECIMAL(15, 2) AS l_quantity,
  money(draw(i, 105, 1, 50) * retail_cents(l_partkey)) AS l_extendedprice, money(draw(i, 106, 0, 10)) AS l_discount), _deleted, batch_index
FROM draw_changes((SELECT count(*) FROM lineitem), 0.8) JOIN lineitem ON lineitem.rowid = row_index;
