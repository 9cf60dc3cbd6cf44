ALTER TABLE city ADD COLUMN population int;
UPDATE city SET population = 700000;
