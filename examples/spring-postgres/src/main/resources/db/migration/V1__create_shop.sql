CREATE TABLE brands (id int PRIMARY KEY, name text NOT NULL);
CREATE TABLE products (
  id int PRIMARY KEY, description text NOT NULL, cents int NOT NULL, brand_id int NOT NULL REFERENCES brands);
CREATE TABLE reviews (id int PRIMARY KEY, product_id int NOT NULL REFERENCES products, stars int NOT NULL);
CREATE TABLE campaigns (id int PRIMARY KEY, name text NOT NULL);
CREATE TABLE discounts (id int PRIMARY KEY, cents int NOT NULL, campaign_id int NOT NULL REFERENCES campaigns);
CREATE INDEX ON products (brand_id);
CREATE INDEX ON reviews (product_id);

INSERT INTO brands SELECT id, 'Brand ' || id FROM generate_series(0, 100) id;
INSERT INTO products SELECT id, 'Product ' || id, 1000, (id + 99) / 100 FROM generate_series(1, 10000) id;
INSERT INTO products VALUES (0, repeat('x', 1024 * 1024), 1000, 0); -- The benchmark's large response.
INSERT INTO reviews SELECT id, id / 2, 1 + id % 5 FROM generate_series(0, 20001) id;
INSERT INTO campaigns SELECT id, 'Campaign ' || id FROM brands;
INSERT INTO discounts SELECT id, 0, brand_id FROM products;

GRANT SELECT, INSERT, UPDATE, DELETE ON brands, products, reviews, campaigns, discounts TO shop;
