-- The queries that ClickHouse needs in another form, for its syntax or for the same answer.

-- name: top_descending
SELECT * EXCEPT (_deleted) FROM lineitem WHERE l_suppkey <> {1..999} ORDER BY l_extendedprice DESC, l_orderkey, l_linenumber LIMIT 20;

-- name: latest_orders
SELECT * EXCEPT (_deleted) FROM orders WHERE o_totalprice > {1000..9000} ORDER BY o_orderkey DESC LIMIT 50;

-- name: price_percentiles
SELECT l_shipmode, quantileExactInclusive(0.5)(CAST(l_extendedprice AS DOUBLE)), quantileExactInclusive(0.95)(CAST(l_quantity AS DOUBLE))
FROM lineitem WHERE l_extendedprice > {1000..2000} GROUP BY l_shipmode ORDER BY l_shipmode;

-- name: q06
SELECT sum(l_extendedprice * l_discount) FROM lineitem
WHERE l_shipdate >= DATE '{1993..1997}-01-01' AND l_shipdate < DATE '{1993..1997}-01-01' + INTERVAL '1' YEAR
  AND l_discount BETWEEN toDecimal64('0.0{2..9}', 2) - toDecimal64('0.01', 2) AND toDecimal64('0.0{2..9}', 2) + toDecimal64('0.01', 2) AND l_quantity < {23..25};

-- name: q08
SELECT order_year, sum(CASE WHEN nation = 'NATION {10..34}' THEN volume ELSE 0 END) / CAST(sum(volume) AS DOUBLE)
FROM (SELECT extract(year FROM o_orderdate) AS order_year, l_extendedprice * (1 - l_discount) AS volume, n2.n_name AS nation
  FROM part, supplier, lineitem, orders, customer, nation n1, nation n2, region
  WHERE p_partkey = l_partkey AND s_suppkey = l_suppkey AND l_orderkey = o_orderkey AND o_custkey = c_custkey
    AND c_nationkey = n1.n_nationkey AND n1.n_regionkey = r_regionkey AND r_name = '{AFRICA|AMERICA|ASIA|EUROPE}'
    AND s_nationkey = n2.n_nationkey AND o_orderdate BETWEEN DATE '1995-01-01' AND DATE '1996-12-31'
    AND p_type = '{ECONOMY|LARGE|SMALL} ANODIZED {TIN|NICKEL|BRASS|STEEL|COPPER}') AS all_nations
GROUP BY order_year ORDER BY order_year;

-- name: days_between_orders
SELECT avg(o_orderdate - previous_date) FROM (SELECT o_orderdate, lag(toNullable(o_orderdate)) OVER (PARTITION BY o_custkey ORDER BY o_orderdate) AS previous_date
  FROM orders WHERE o_totalprice > {1000..9000}) AS successive;

-- name: lapsed_customers
SELECT count(*) FROM (SELECT o_custkey FROM orders WHERE o_orderdate < DATE '1995-0{1..9}-{10..28}'
  EXCEPT DISTINCT SELECT o_custkey FROM orders WHERE o_orderdate > DATE '1997-0{1..9}-{10..28}') AS lapsed;
