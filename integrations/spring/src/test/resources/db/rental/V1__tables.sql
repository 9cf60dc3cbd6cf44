CREATE TABLE station (id int PRIMARY KEY, name text);
CREATE TABLE bike (id int PRIMARY KEY, station_id int REFERENCES station, label text, kind text, bought_on date, hourly_rate numeric(6, 2));
CREATE TABLE rental (id int PRIMARY KEY, bike_id int REFERENCES bike, rider text, started_at timestamptz);
INSERT INTO station VALUES (1, 'Harbor'), (2, 'Market');
INSERT INTO bike VALUES
  (1, 1, 'red', 'CITY', '2024-03-01', 2.50),
  (2, 1, 'Blue', 'CARGO', '2025-06-15', 6.00),
  (3, 2, 'green', 'CITY', '2026-01-20', 3.00);
INSERT INTO rental VALUES
  (1, 1, 'Ada', '2026-05-01T08:00Z'), (2, 1, 'Bo', '2026-05-02T09:30Z'), (3, 2, 'Cy', '2026-05-03T10:00Z');

GRANT SELECT, UPDATE ON ALL TABLES IN SCHEMA public TO application;
SELECT pulse.track_table(name::regclass) FROM unnest('{station,bike,rental}'::text[]) name;
