-- Tables with the schema, sizes and value distributions of TPC-H. The rows are not those of its generator. Each table
-- is followed by the DuckDB query that generates its rows.

-- name: macros
CREATE MACRO draw(id, salt, low, high) AS low + (hash(id::BIGINT * 128 + salt) >> 1)::BIGINT % (high - low + 1);
CREATE MACRO pick(id, salt, words) AS string_split(words, ',')[draw(id, salt, 1, len(string_split(words, ',')))];
CREATE MACRO money(cents) AS (cents * 0.01)::DECIMAL(15, 2);
CREATE MACRO scaled(row_count) AS greatest(4, row_count * getvariable('scale'))::BIGINT;
CREATE MACRO word(id, salt) AS pick(id, salt, 'special,pending,unusual,express,packages,requests,accounts,deposits,final,'
  || 'regular,quickly,carefully,bold,even,silent,ideas,above,among,sleep,wake,Customer,Complaints,the,about');
CREATE MACRO phrase(id, salt) AS concat_ws(' ', word(id, salt), word(id, salt + 1), word(id, salt + 2), word(id, salt + 3));
CREATE MACRO color(id, salt) AS pick(id, salt, 'almond,azure,beige,black,blue,brown,coral,cream,cyan,forest,frosted,gold,'
  || 'green,grey,honey,indigo,ivory,khaki,lace,lemon,lime,linen,magenta,maroon,mint,navy,olive,orange,orchid,pale,peach,'
  || 'pink,plum,purple,red,rose,royal,salmon,sandy,sienna,sky,slate,smoke,snow,spring,steel,tan,tomato,violet,wheat,white,'
  || 'yellow,amber,aqua,bronze,cedar,cherry,cobalt,copper,denim,ebony,fern,ginger,hazel,jade,lilac,mauve,moss,ochre,onyx,'
  || 'pearl,pine,ruby,rust,saffron,sage,scarlet,sepia,silver,straw,taupe,teal,topaz,umber,walnut,wine,ash,birch,chalk,clay');
CREATE MACRO phone(id, nation) AS concat_ws('-', nation + 10, draw(id, 91, 100, 999), draw(id, 92, 100, 999), draw(id, 93, 1000, 9999));
CREATE MACRO retail_cents(part) AS 90000 + (part // 10) % 20001 + 100 * (part % 1000);
CREATE MACRO part_supplier(part, number) AS (part + (part - 1) // scaled(10000) + number * (scaled(10000) // 4)) % scaled(10000) + 1;
CREATE MACRO order_key(id) AS id // 8 * 32 + id % 8 + 1;
CREATE MACRO order_date(id) AS DATE '1992-01-01' + draw(id, 60, 0, 2405)::INT;

-- name: region
CREATE TABLE region (r_regionkey INT, r_name VARCHAR, r_comment VARCHAR, PRIMARY KEY (r_regionkey));
SELECT i, ['AFRICA', 'AMERICA', 'ASIA', 'EUROPE', 'MIDDLE EAST'][i + 1], phrase(i, 1) FROM range(5) t(i);

-- name: nation
CREATE TABLE nation (n_nationkey INT, n_name VARCHAR, n_regionkey INT, n_comment VARCHAR, PRIMARY KEY (n_nationkey));
SELECT i, 'NATION ' || (i + 10), i % 5, phrase(i, 5) FROM range(25) t(i);

-- name: supplier
CREATE TABLE supplier (s_suppkey BIGINT, s_name VARCHAR, s_address VARCHAR, s_nationkey INT, s_phone VARCHAR,
  s_acctbal DECIMAL(15, 2), s_comment VARCHAR, PRIMARY KEY (s_suppkey));
SELECT i, printf('Supplier#%09d', i), left(md5(i::VARCHAR), draw(i, 10, 10, 32)), draw(i, 11, 0, 24), phone(i, draw(i, 11, 0, 24)),
  money(draw(i, 12, -99999, 999999)), phrase(i, 13) FROM range(1, scaled(10000) + 1) t(i);

-- name: customer
CREATE TABLE customer (c_custkey BIGINT, c_name VARCHAR, c_address VARCHAR, c_nationkey INT, c_phone VARCHAR,
  c_acctbal DECIMAL(15, 2), c_mktsegment VARCHAR, c_comment VARCHAR, PRIMARY KEY (c_custkey));
SELECT i, printf('Customer#%09d', i), left(md5(i::VARCHAR), draw(i, 17, 10, 32)), draw(i, 18, 0, 24), phone(i, draw(i, 18, 0, 24)),
  money(draw(i, 19, -99999, 999999)), pick(i, 20, 'AUTOMOBILE,BUILDING,FURNITURE,MACHINERY,HOUSEHOLD'),
  phrase(i, 21) || ' ' || phrase(i, 25) FROM range(1, scaled(150000) + 1) t(i);

-- name: part
CREATE TABLE part (p_partkey BIGINT, p_name VARCHAR, p_mfgr VARCHAR, p_brand VARCHAR, p_type VARCHAR, p_size INT,
  p_container VARCHAR, p_retailprice DECIMAL(15, 2), p_comment VARCHAR, PRIMARY KEY (p_partkey));
SELECT i, concat_ws(' ', color(i, 30), color(i, 31), color(i, 32), color(i, 33), color(i, 34)), 'Manufacturer#' || draw(i, 35, 1, 5),
  'Brand#' || draw(i, 35, 1, 5) || draw(i, 36, 1, 5),
  concat_ws(' ', pick(i, 37, 'STANDARD,SMALL,MEDIUM,LARGE,ECONOMY,PROMO'), pick(i, 38, 'ANODIZED,BURNISHED,PLATED,POLISHED,BRUSHED'),
    pick(i, 39, 'TIN,NICKEL,BRASS,STEEL,COPPER')),
  draw(i, 40, 1, 50), pick(i, 41, 'SM,LG,MED,JUMBO,WRAP') || ' ' || pick(i, 42, 'CASE,BOX,BAG,JAR,PKG,PACK,CAN,DRUM'),
  money(retail_cents(i)), word(i, 43) || ' ' || word(i, 44) FROM range(1, scaled(200000) + 1) t(i);

-- name: partsupp
CREATE TABLE partsupp (ps_partkey BIGINT, ps_suppkey BIGINT, ps_availqty INT, ps_supplycost DECIMAL(15, 2),
  ps_comment VARCHAR, PRIMARY KEY (ps_partkey, ps_suppkey)) DISTRIBUTED BY (ps_partkey);
SELECT i // 4 + 1, part_supplier(i // 4 + 1, i % 4), draw(i, 50, 1, 9999), money(draw(i, 51, 100, 100000)),
  phrase(i, 52) || ' ' || phrase(i, 56) FROM range(4 * scaled(200000)) t(i);

-- name: orders
CREATE TABLE orders (o_orderkey BIGINT, o_custkey BIGINT, o_orderstatus VARCHAR, o_totalprice DECIMAL(15, 2), o_orderdate DATE,
  o_orderpriority VARCHAR, o_clerk VARCHAR, o_shippriority INT, o_comment VARCHAR, PRIMARY KEY (o_orderkey));
SELECT order_key(i), 3 * draw(i, 61, 0, scaled(150000) // 3 - 1) + draw(i, 62, 1, 2),
  CASE WHEN order_date(i) < DATE '1995-03-15' THEN 'F' WHEN order_date(i) < DATE '1995-05-20' THEN 'P' ELSE 'O' END,
  money(draw(i, 63, 90000, 45000000)), order_date(i), pick(i, 64, '1-URGENT,2-HIGH,3-MEDIUM,4-NOT SPECIFIED,5-LOW'),
  printf('Clerk#%09d', draw(i, 65, 1, scaled(1000))), 0, concat_ws(' ', phrase(i, 66), word(i, 70), word(i, 71))
FROM range(scaled(1500000)) t(i);

-- name: lineitem
CREATE TABLE lineitem (l_orderkey BIGINT, l_partkey BIGINT, l_suppkey BIGINT, l_linenumber INT, l_quantity DECIMAL(15, 2),
  l_extendedprice DECIMAL(15, 2), l_discount DECIMAL(15, 2), l_tax DECIMAL(15, 2), l_returnflag VARCHAR, l_linestatus VARCHAR,
  l_shipdate DATE, l_commitdate DATE, l_receiptdate DATE, l_shipinstruct VARCHAR, l_shipmode VARCHAR, l_comment VARCHAR,
  PRIMARY KEY (l_orderkey, l_linenumber)) DISTRIBUTED BY (l_orderkey);
SELECT order_key(i // 8), part, part_supplier(part, draw(i, 75, 0, 3)), i % 8 + 1, quantity, money(quantity * retail_cents(part)),
  money(draw(i, 76, 0, 10)), money(draw(i, 77, 0, 8)), if(shipped + transit <= DATE '1995-06-17', pick(i, 78, 'R,A'), 'N'),
  if(shipped > DATE '1995-06-17', 'O', 'F'), shipped, order_date(i // 8) + draw(i, 79, 30, 90)::INT, shipped + transit,
  pick(i, 80, 'DELIVER IN PERSON,COLLECT COD,NONE,TAKE BACK RETURN'), pick(i, 81, 'REG AIR,AIR,RAIL,SHIP,TRUCK,MAIL,FOB'), phrase(i, 82)
FROM (SELECT i, draw(i, 86, 1, scaled(200000)) AS part, draw(i, 87, 1, 50) AS quantity,
    order_date(i // 8) + draw(i, 88, 1, 121)::INT AS shipped, draw(i, 89, 1, 30)::INT AS transit
  FROM (SELECT 8 * rowid + unnest(range(draw(rowid, 90, 1, 7))) AS i FROM orders));
