CREATE TABLE prices (id int PRIMARY KEY, cents int);
INSERT INTO prices VALUES (1, 100);

-- The deferred trigger runs after the barrier. It waits for lock 1 and rejects price 0.
CREATE FUNCTION delay_commit() RETURNS trigger LANGUAGE plpgsql AS $$
  BEGIN PERFORM pg_advisory_xact_lock(1); ASSERT NEW.cents > 0; RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER delay_commit AFTER UPDATE ON prices INITIALLY DEFERRED
  FOR EACH ROW EXECUTE FUNCTION delay_commit();

CREATE TABLE city (id int PRIMARY KEY, name text);
CREATE TABLE owner (id int PRIMARY KEY, name text, city_id int REFERENCES city);
CREATE TABLE pet (id int PRIMARY KEY, name text, owner_id int REFERENCES owner);
CREATE TABLE note (id int PRIMARY KEY, tenant text, language text, text text);
CREATE TABLE country (id int PRIMARY KEY, name text);
CREATE TABLE untracked (id int PRIMARY KEY);
INSERT INTO city VALUES (1, 'Oslo');
INSERT INTO owner VALUES (1, 'Owner 1', 1), (2, 'Owner 2', 1), (3, 'Owner 3', 1);
INSERT INTO pet VALUES (1, 'Cat', 1);
INSERT INTO note VALUES (1, 'a', 'en', 'a-en'), (2, 'b', 'en', 'b-en'), (3, 'a', 'de', 'a-de');
INSERT INTO country VALUES (1, 'Norway');
INSERT INTO untracked VALUES (1);

GRANT SELECT, INSERT, UPDATE, DELETE ON ALL TABLES IN SCHEMA public TO application;
SELECT pulse.track_table(name::regclass) FROM unnest('{prices,city,owner,pet,note,country}'::text[]) name;
