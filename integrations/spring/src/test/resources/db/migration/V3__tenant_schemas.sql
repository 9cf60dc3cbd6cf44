CREATE SCHEMA a CREATE TABLE prices (id int PRIMARY KEY, cents int);
CREATE SCHEMA b CREATE TABLE prices (id int PRIMARY KEY, cents int);
INSERT INTO a.prices VALUES (1, 1);
INSERT INTO b.prices VALUES (1, 2);
GRANT USAGE ON SCHEMA a, b TO application;
GRANT SELECT ON a.prices, b.prices TO application;
SELECT pulse.track_table('a.prices'), pulse.track_table('b.prices');
