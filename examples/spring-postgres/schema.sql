CREATE TABLE products (id int PRIMARY KEY, description text NOT NULL, cents int NOT NULL);
CREATE TABLE discounts (id int PRIMARY KEY, cents int NOT NULL);
INSERT INTO products SELECT id, 'Product ' || id, 1000 FROM generate_series(1, 10000) id;
INSERT INTO products VALUES (0, repeat('x', 1024 * 1024), 1000); -- The benchmark's large response.
INSERT INTO discounts SELECT id, 0 FROM products;
