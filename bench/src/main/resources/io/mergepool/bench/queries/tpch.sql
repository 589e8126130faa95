-- The 22 questions of TPC-H, with orders that leave no ties. QueryTemplate defines the placeholders.

-- name: q01
SELECT l_returnflag, l_linestatus, sum(l_quantity), sum(l_extendedprice), sum(l_extendedprice * (1 - l_discount)),
  sum(l_extendedprice * (1 - l_discount) * (1 + l_tax)), avg(l_quantity), avg(l_extendedprice), avg(l_discount), count(*)
FROM lineitem WHERE l_shipdate <= DATE '1998-12-01' - INTERVAL '{60..120}' DAY
GROUP BY l_returnflag, l_linestatus ORDER BY l_returnflag, l_linestatus;

-- name: q02
SELECT s_acctbal, s_name, n_name, p_partkey, p_mfgr, s_address, s_phone, s_comment
FROM part, supplier, partsupp, nation, region
WHERE p_partkey = ps_partkey AND s_suppkey = ps_suppkey AND p_size = {1..50} AND p_type LIKE '%{TIN|NICKEL|BRASS|STEEL|COPPER}'
  AND s_nationkey = n_nationkey AND n_regionkey = r_regionkey AND r_name = '{AFRICA|AMERICA|ASIA|EUROPE}'
  AND ps_supplycost = (SELECT min(ps_supplycost) FROM partsupp, supplier, nation, region
    WHERE p_partkey = ps_partkey AND s_suppkey = ps_suppkey AND s_nationkey = n_nationkey AND n_regionkey = r_regionkey
      AND r_name = '{AFRICA|AMERICA|ASIA|EUROPE}')
ORDER BY s_acctbal DESC, n_name, s_name, p_partkey LIMIT 100;

-- name: q03
SELECT l_orderkey, sum(l_extendedprice * (1 - l_discount)) AS revenue, o_orderdate, o_shippriority
FROM customer, orders, lineitem
WHERE c_mktsegment = '{AUTOMOBILE|BUILDING|FURNITURE|MACHINERY|HOUSEHOLD}' AND c_custkey = o_custkey AND l_orderkey = o_orderkey
  AND o_orderdate < DATE '1995-03-{10..31}' AND l_shipdate > DATE '1995-03-{10..31}'
GROUP BY l_orderkey, o_orderdate, o_shippriority ORDER BY revenue DESC, o_orderdate, l_orderkey LIMIT 10;

-- name: q04
SELECT o_orderpriority, count(*) FROM orders
WHERE o_orderdate >= DATE '{1993..1997}-0{1..9}-01' AND o_orderdate < DATE '{1993..1997}-0{1..9}-01' + INTERVAL '3' MONTH
  AND EXISTS (SELECT * FROM lineitem WHERE l_orderkey = o_orderkey AND l_commitdate < l_receiptdate)
GROUP BY o_orderpriority ORDER BY o_orderpriority;

-- name: q05
SELECT n_name, sum(l_extendedprice * (1 - l_discount)) AS revenue
FROM customer, orders, lineitem, supplier, nation, region
WHERE c_custkey = o_custkey AND l_orderkey = o_orderkey AND l_suppkey = s_suppkey AND c_nationkey = s_nationkey
  AND s_nationkey = n_nationkey AND n_regionkey = r_regionkey AND r_name = '{AFRICA|AMERICA|ASIA|EUROPE}'
  AND o_orderdate >= DATE '{1993..1997}-01-01' AND o_orderdate < DATE '{1993..1997}-01-01' + INTERVAL '1' YEAR
GROUP BY n_name ORDER BY revenue DESC, n_name;

-- name: q06
SELECT sum(l_extendedprice * l_discount) FROM lineitem
WHERE l_shipdate >= DATE '{1993..1997}-01-01' AND l_shipdate < DATE '{1993..1997}-01-01' + INTERVAL '1' YEAR
  AND l_discount BETWEEN 0.0{2..9} - 0.01 AND 0.0{2..9} + 0.01 AND l_quantity < {23..25};

-- name: q07
SELECT supplier_nation, customer_nation, ship_year, sum(volume)
FROM (SELECT n1.n_name AS supplier_nation, n2.n_name AS customer_nation, extract(year FROM l_shipdate) AS ship_year,
    l_extendedprice * (1 - l_discount) AS volume
  FROM supplier, lineitem, orders, customer, nation n1, nation n2
  WHERE s_suppkey = l_suppkey AND o_orderkey = l_orderkey AND c_custkey = o_custkey
    AND s_nationkey = n1.n_nationkey AND c_nationkey = n2.n_nationkey
    AND ((n1.n_name = 'NATION {10..21}' AND n2.n_name = 'NATION {22..34}') OR (n1.n_name = 'NATION {22..34}' AND n2.n_name = 'NATION {10..21}'))
    AND l_shipdate BETWEEN DATE '1995-01-01' AND DATE '1996-12-31') AS shipping
GROUP BY supplier_nation, customer_nation, ship_year ORDER BY supplier_nation, customer_nation, ship_year;

-- name: q08
SELECT order_year, sum(CASE WHEN nation = 'NATION {10..34}' THEN volume ELSE 0 END) / sum(volume)
FROM (SELECT extract(year FROM o_orderdate) AS order_year, l_extendedprice * (1 - l_discount) AS volume, n2.n_name AS nation
  FROM part, supplier, lineitem, orders, customer, nation n1, nation n2, region
  WHERE p_partkey = l_partkey AND s_suppkey = l_suppkey AND l_orderkey = o_orderkey AND o_custkey = c_custkey
    AND c_nationkey = n1.n_nationkey AND n1.n_regionkey = r_regionkey AND r_name = '{AFRICA|AMERICA|ASIA|EUROPE}'
    AND s_nationkey = n2.n_nationkey AND o_orderdate BETWEEN DATE '1995-01-01' AND DATE '1996-12-31'
    AND p_type = '{ECONOMY|LARGE|SMALL} ANODIZED {TIN|NICKEL|BRASS|STEEL|COPPER}') AS all_nations
GROUP BY order_year ORDER BY order_year;

-- name: q09
SELECT nation, order_year, sum(amount)
FROM (SELECT n_name AS nation, extract(year FROM o_orderdate) AS order_year,
    l_extendedprice * (1 - l_discount) - ps_supplycost * l_quantity AS amount
  FROM part, supplier, lineitem, partsupp, orders, nation
  WHERE s_suppkey = l_suppkey AND ps_suppkey = l_suppkey AND ps_partkey = l_partkey AND p_partkey = l_partkey
    AND o_orderkey = l_orderkey AND s_nationkey = n_nationkey AND p_name LIKE '%{green|ivory|khaki|lemon|olive|peach|wheat}%') AS profit
GROUP BY nation, order_year ORDER BY nation, order_year DESC;

-- name: q10
SELECT c_custkey, c_name, sum(l_extendedprice * (1 - l_discount)) AS revenue, c_acctbal, n_name, c_address, c_phone, c_comment
FROM customer, orders, lineitem, nation
WHERE c_custkey = o_custkey AND l_orderkey = o_orderkey AND o_orderdate >= DATE '{1993..1994}-0{1..9}-01'
  AND o_orderdate < DATE '{1993..1994}-0{1..9}-01' + INTERVAL '3' MONTH AND l_returnflag = 'R' AND c_nationkey = n_nationkey
GROUP BY c_custkey, c_name, c_acctbal, c_phone, n_name, c_address, c_comment ORDER BY revenue DESC, c_custkey LIMIT 20;

-- name: q11
SELECT ps_partkey, sum(ps_supplycost * ps_availqty) AS stock_value FROM partsupp, supplier, nation
WHERE ps_suppkey = s_suppkey AND s_nationkey = n_nationkey AND n_name = 'NATION {10..34}'
GROUP BY ps_partkey
HAVING sum(ps_supplycost * ps_availqty) * {scale} > (SELECT sum(ps_supplycost * ps_availqty) * 0.0001 FROM partsupp, supplier, nation
  WHERE ps_suppkey = s_suppkey AND s_nationkey = n_nationkey AND n_name = 'NATION {10..34}')
ORDER BY stock_value DESC, ps_partkey;

-- name: q12
SELECT l_shipmode, sum(CASE WHEN o_orderpriority = '1-URGENT' OR o_orderpriority = '2-HIGH' THEN 1 ELSE 0 END),
  sum(CASE WHEN o_orderpriority <> '1-URGENT' AND o_orderpriority <> '2-HIGH' THEN 1 ELSE 0 END)
FROM orders, lineitem
WHERE o_orderkey = l_orderkey AND l_shipmode IN ('{MAIL|AIR|RAIL}', '{SHIP|TRUCK|FOB|REG AIR}') AND l_commitdate < l_receiptdate
  AND l_shipdate < l_commitdate AND l_receiptdate >= DATE '{1993..1997}-01-01'
  AND l_receiptdate < DATE '{1993..1997}-01-01' + INTERVAL '1' YEAR
GROUP BY l_shipmode ORDER BY l_shipmode;

-- name: q13
SELECT order_count, count(*) AS customer_count
FROM (SELECT c_custkey, count(o_orderkey) AS order_count
  FROM customer LEFT JOIN orders ON c_custkey = o_custkey
    AND o_comment NOT LIKE '%{special|pending|unusual|express}%{packages|requests|accounts}%'
  GROUP BY c_custkey) AS customer_orders
GROUP BY order_count ORDER BY customer_count DESC, order_count DESC;

-- name: q14
SELECT 100.00 * sum(CASE WHEN p_type LIKE 'PROMO%' THEN l_extendedprice * (1 - l_discount) ELSE 0 END) / sum(l_extendedprice * (1 - l_discount))
FROM lineitem, part
WHERE l_partkey = p_partkey AND l_shipdate >= DATE '{1993..1997}-0{1..9}-01'
  AND l_shipdate < DATE '{1993..1997}-0{1..9}-01' + INTERVAL '1' MONTH;

-- name: q15
WITH revenue AS (SELECT l_suppkey AS supplier_key, sum(l_extendedprice * (1 - l_discount)) AS total_revenue FROM lineitem
  WHERE l_shipdate >= DATE '{1993..1997}-0{1..9}-01' AND l_shipdate < DATE '{1993..1997}-0{1..9}-01' + INTERVAL '3' MONTH
  GROUP BY l_suppkey)
SELECT s_suppkey, s_name, s_address, s_phone, total_revenue FROM supplier, revenue
WHERE s_suppkey = supplier_key AND total_revenue = (SELECT max(total_revenue) FROM revenue) ORDER BY s_suppkey;

-- name: q16
SELECT p_brand, p_type, p_size, count(DISTINCT ps_suppkey) AS supplier_count FROM partsupp, part
WHERE p_partkey = ps_partkey AND p_brand <> 'Brand#4{1..5}' AND p_type NOT LIKE '{MEDIUM|LARGE|SMALL} POLISHED%'
  AND p_size IN ({1..8}, 9, 14, 19, 23, 36, 45, 49)
  AND ps_suppkey NOT IN (SELECT s_suppkey FROM supplier WHERE s_comment LIKE '%Customer%Complaints%')
GROUP BY p_brand, p_type, p_size ORDER BY supplier_count DESC, p_brand, p_type, p_size;

-- name: q17
SELECT sum(l_extendedprice) / 7.0 FROM lineitem, part
WHERE p_partkey = l_partkey AND p_brand = 'Brand#2{1..5}' AND p_container = '{SM|LG|MED|WRAP} BOX'
  AND l_quantity < (SELECT 0.2 * avg(l_quantity) FROM lineitem WHERE l_partkey = p_partkey);

-- name: q18
SELECT c_name, c_custkey, o_orderkey, o_orderdate, o_totalprice, sum(l_quantity) FROM customer, orders, lineitem
WHERE o_orderkey IN (SELECT l_orderkey FROM lineitem GROUP BY l_orderkey HAVING sum(l_quantity) > {300..315})
  AND c_custkey = o_custkey AND o_orderkey = l_orderkey
GROUP BY c_name, c_custkey, o_orderkey, o_orderdate, o_totalprice ORDER BY o_totalprice DESC, o_orderdate, o_orderkey LIMIT 100;

-- name: q19
SELECT sum(l_extendedprice * (1 - l_discount)) FROM lineitem, part
WHERE (p_partkey = l_partkey AND p_brand = 'Brand#1{1..5}' AND p_container IN ('SM CASE', 'SM BOX', 'SM PACK', 'SM PKG')
    AND l_quantity >= {1..10} AND l_quantity <= {1..10} + 10 AND p_size BETWEEN 1 AND 5
    AND l_shipmode IN ('AIR', 'AIR REG') AND l_shipinstruct = 'DELIVER IN PERSON')
  OR (p_partkey = l_partkey AND p_brand = 'Brand#2{1..5}' AND p_container IN ('MED BAG', 'MED BOX', 'MED PKG', 'MED PACK')
    AND l_quantity >= {10..20} AND l_quantity <= {10..20} + 10 AND p_size BETWEEN 1 AND 10
    AND l_shipmode IN ('AIR', 'AIR REG') AND l_shipinstruct = 'DELIVER IN PERSON')
  OR (p_partkey = l_partkey AND p_brand = 'Brand#3{1..5}' AND p_container IN ('LG CASE', 'LG BOX', 'LG PACK', 'LG PKG')
    AND l_quantity >= {20..30} AND l_quantity <= {20..30} + 10 AND p_size BETWEEN 1 AND 15
    AND l_shipmode IN ('AIR', 'AIR REG') AND l_shipinstruct = 'DELIVER IN PERSON');

-- name: q20
SELECT s_name, s_address FROM supplier, nation
WHERE s_suppkey IN (SELECT ps_suppkey FROM partsupp
    WHERE ps_partkey IN (SELECT p_partkey FROM part WHERE p_name LIKE '{forest|ivory|khaki|lemon|olive|peach|wheat}%')
      AND ps_availqty > (SELECT 0.5 * sum(l_quantity) FROM lineitem WHERE l_partkey = ps_partkey AND l_suppkey = ps_suppkey
        AND l_shipdate >= DATE '{1993..1997}-01-01' AND l_shipdate < DATE '{1993..1997}-01-01' + INTERVAL '1' YEAR))
  AND s_nationkey = n_nationkey AND n_name = 'NATION {10..34}'
ORDER BY s_name;

-- name: q21
SELECT s_name, count(*) AS wait_count FROM supplier, lineitem l1, orders, nation
WHERE s_suppkey = l1.l_suppkey AND o_orderkey = l1.l_orderkey AND o_orderstatus = 'F' AND l1.l_receiptdate > l1.l_commitdate
  AND EXISTS (SELECT * FROM lineitem l2 WHERE l2.l_orderkey = l1.l_orderkey AND l2.l_suppkey <> l1.l_suppkey)
  AND NOT EXISTS (SELECT * FROM lineitem l3 WHERE l3.l_orderkey = l1.l_orderkey AND l3.l_suppkey <> l1.l_suppkey
    AND l3.l_receiptdate > l3.l_commitdate)
  AND s_nationkey = n_nationkey AND n_name = 'NATION {10..34}'
GROUP BY s_name ORDER BY wait_count DESC, s_name LIMIT 100;

-- name: q22
SELECT country_code, count(*), sum(c_acctbal)
FROM (SELECT substring(c_phone FROM 1 FOR 2) AS country_code, c_acctbal FROM customer
  WHERE substring(c_phone FROM 1 FOR 2) IN ('{10..16}', '31', '23', '29', '30', '18', '17')
    AND c_acctbal > (SELECT avg(c_acctbal) FROM customer
      WHERE c_acctbal > 0.00 AND substring(c_phone FROM 1 FOR 2) IN ('{10..16}', '31', '23', '29', '30', '18', '17'))
    AND NOT EXISTS (SELECT * FROM orders WHERE o_custkey = c_custkey)) AS customers_without_orders
GROUP BY country_code ORDER BY country_code;
