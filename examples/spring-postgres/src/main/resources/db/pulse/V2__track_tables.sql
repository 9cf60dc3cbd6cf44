-- Indexed columns, such as primary keys, narrow a query's dependencies to rows.
SELECT pulse.track_table('brands');
SELECT pulse.track_table('products');
SELECT pulse.track_table('reviews');
SELECT pulse.track_table('campaigns');
SELECT pulse.track_table('discounts');
