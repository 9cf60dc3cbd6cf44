package dev.pulsecache.springshop;

import org.springframework.data.domain.Page;
import org.springframework.data.domain.Pageable;
import org.springframework.data.jpa.repository.JpaRepository;

interface ProductRepository extends JpaRepository<Product, Integer> {
  Page<Product> findByBrandId(int brandId, Pageable pageable);
}
